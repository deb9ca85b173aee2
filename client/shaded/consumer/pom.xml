<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>migration</artifactId>
  <version>1</version>
  <description>An application with both clients, which scripts/test-tarball runs.</description>

  <repositories>
    <repository>
      <id>regionstore</id>
      <url>${project.baseUri}../maven</url>
    </repository>
  </repositories>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>io.regionstore</groupId>
        <artifactId>regionstore-client-shaded</artifactId>
        <version>${regionstore.version}</version>
      </dependency>
      <dependency>
        <groupId>org.apache.hbase</groupId>
        <artifactId>hbase-client</artifactId>
        <version>2.6.4-hadoop3</version>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <!-- The order decides the class path's order, and the versions of shared libraries. -->
  <profiles>
    <profile>
      <id>hbase-first</id>
      <dependencies>
        <dependency>
          <groupId>org.apache.hbase</groupId>
          <artifactId>hbase-client</artifactId>
        </dependency>
        <dependency>
          <groupId>io.regionstore</groupId>
          <artifactId>regionstore-client-shaded</artifactId>
        </dependency>
      </dependencies>
    </profile>
    <profile>
      <id>regionstore-first</id>
      <dependencies>
        <dependency>
          <groupId>io.regionstore</groupId>
          <artifactId>regionstore-client-shaded</artifactId>
        </dependency>
        <dependency>
          <groupId>org.apache.hbase</groupId>
          <artifactId>hbase-client</artifactId>
        </dependency>
      </dependencies>
    </profile>
  </profiles>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
      </plugin>
    </plugins>
  </build>
</project>
