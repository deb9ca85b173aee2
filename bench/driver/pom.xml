<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.regionstore</groupId>
    <artifactId>regionstore-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>regionstore-bench</artifactId>
  <description>The bench command, and the driver that runs the workloads on regionstore.</description>

  <dependencies>
    <dependency>
      <groupId>io.regionstore</groupId>
      <artifactId>regionstore-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.regionstore</groupId>
      <artifactId>regionstore-launcher</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.regionstore</groupId>
      <artifactId>regionstore-workload</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.regionstore</groupId>
      <artifactId>regionstore-command-support</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.grpc</groupId>
      <artifactId>grpc-netty</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.api.grpc</groupId>
      <artifactId>grpc-google-cloud-bigtable-v2</artifactId>
      <version>${bigtable.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
