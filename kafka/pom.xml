<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochstore</groupId>
    <artifactId>epochstore-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>epochstore-kafka</artifactId>
  <description>The Kafka protocol of a node.</description>

  <dependencies>
    <dependency>
      <groupId>io.epochstore</groupId>
      <artifactId>epochstore-server</artifactId>
    </dependency>
    <!-- For its message classes, which are not a stable API. -->
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-clients</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>org.xerial.snappy</groupId>
      <artifactId>snappy-java</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochstore</groupId>
      <artifactId>epochstore-simulator</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
