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

  <artifactId>nereid-console</artifactId>
  <description>The web console's server, and the bundle that is built from web/.</description>

  <dependencies>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-operator</artifactId>
    </dependency>
  </dependencies>
</project>
