<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%logger{0}: %msg%n</pattern>
    </encoder>
  </appender>

  <logger name="io.surety" level="${surety.log:-OFF}"/>
  <logger name="Milestone" level="${surety.log.milestones:-OFF}"/>
  <root level="OFF">
    <appender-ref ref="out"/>
  </root>
</configuration>
