<configuration>
  <!-- Ports listens for these. -->
  <logger name="io.surety.server" level="WARN"/>
  <logger name="io.netty" level="WARN"/>
  <root level="OFF"/>
</configuration>
