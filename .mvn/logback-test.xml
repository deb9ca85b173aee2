<!-- The logging of every module's tests. Injected faults cause many warnings. -->
<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level [%thread] %logger{0}: %message%n%exception{1}</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.zookeeper" level="OFF"/>
  <root level="ERROR">
    <appender-ref ref="console"/>
  </root>
</configuration>
