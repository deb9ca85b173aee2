<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.regionstore</groupId>
  <artifactId>regionstore-compare</artifactId>
  <version>0.4.0</version>
  <packaging>pom</packaging>
  <description>The comparison with HBase and Cassandra. No module of the product depends on it.</description>

  <modules>
    <module>../../common/runtime</module>
    <module>../../tools/option-parsing</module>
    <module>../workload</module>
    <module>driver</module>
    <module>hbase</module>
    <module>cassandra/server</module>
    <module>cassandra/client</module>
  </modules>
</project>
