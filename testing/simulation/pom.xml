<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.regionstore</groupId>
    <artifactId>regionstore-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>regionstore-simulation</artifactId>
  <description>Simulated time, network, coordination store and disks for deterministic tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.regionstore</groupId>
      <artifactId>regionstore-coordination</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
