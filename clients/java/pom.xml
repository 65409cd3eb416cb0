<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lantern</groupId><artifactId>lantern-parent</artifactId><version>${revision}</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>lantern-client</artifactId>

  <properties>
    <!-- The first release with virtual threads: applications need not be as new as the server. -->
    <maven.compiler.release>21</maven.compiler.release>
    <!-- The library runs in the application's locale, so no call may depend on that. -->
    <lint.locale>ERROR</lint.locale>
  </properties>

  <dependencies>
    <dependency><groupId>com.fasterxml.jackson.core</groupId><artifactId>jackson-core</artifactId><version>2.23.0</version></dependency>
    <dependency><groupId>com.nimbusds</groupId><artifactId>nimbus-jose-jwt</artifactId><version>10.10</version><scope>test</scope></dependency>
  </dependencies>
</project>
