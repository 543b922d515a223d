<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.shardfence</groupId>
    <artifactId>shardfence-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>shardfence-httpapi</artifactId>
  <description>The routes and the JSON form of the HTTP API, which its server and its client share.</description>
  <dependencies>
    <dependency>
      <groupId>io.shardfence</groupId>
      <artifactId>shardfence-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
  </dependencies>
</project>
