<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.surety</groupId>
    <artifactId>surety</artifactId>
    <version>0.4.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>surety-simulation</artifactId>
  <description>Whole clusters under seeded faults</description>

  <properties>
    <test.heap>4g</test.heap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.surety</groupId>
      <artifactId>surety-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.surety</groupId>
      <artifactId>surety-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.surety</groupId>
      <artifactId>surety-platform-sim</artifactId>
    </dependency>
    <dependency>
      <groupId>io.surety</groupId>
      <artifactId>surety-reference</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>runtime</scope>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.surety</groupId>
      <artifactId>surety-workload</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.apache.maven.plugins</groupId>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <!-- These tests run on simulated time and share nothing, so each core takes one. -->
            <junit.jupiter.execution.parallel.enabled>true</junit.jupiter.execution.parallel.enabled>
            <junit.jupiter.execution.parallel.mode.default>concurrent</junit.jupiter.execution.parallel.mode.default>
            <logback.configurationFile>${project.basedir}/logback.xml</logback.configurationFile>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
