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

  <artifactId>nereid-operator</artifactId>
  <description>Deployment generation, the operator's procedures and the local launcher.</description>

  <dependencies>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>io.nereid</groupId>
      <artifactId>nereid-harness</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>../../deploy/jvm</directory>
      </resource>
    </resources>
  </build>
</project>
