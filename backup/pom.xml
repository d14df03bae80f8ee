<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.epochstore</groupId>
    <artifactId>epochstore-parent</artifactId>
    <version>0.3.0</version>
  </parent>

  <artifactId>epochstore-backup</artifactId>
  <description>Creates, verifies, prunes and restores backups. Nodes do not use it.</description>

  <dependencies>
    <dependency>
      <groupId>io.epochstore</groupId>
      <artifactId>epochstore-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstore</groupId>
      <artifactId>epochstore-repair</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.epochstore</groupId>
      <artifactId>epochstore-simulator</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.epochstore</groupId>
      <artifactId>epochstore-knownbug</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
