<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.nereid</groupId>
    <artifactId>nereid-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>nereid-ledger</artifactId>
  <description>The ledger contract, its claim queue and its server.</description>

  <dependencies>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-peer</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-simulator</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
