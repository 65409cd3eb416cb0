<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>lantern</groupId><artifactId>lantern-parent</artifactId><version>${revision}</version></parent>
  <artifactId>lantern-outbox</artifactId>
  <description>Publishes the rows of a PostgreSQL outbox.</description>

  <dependencies>
    <dependency><groupId>lantern</groupId><artifactId>lantern</artifactId><version>${project.version}</version><scope>provided</scope></dependency>
    <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId><version>42.7.13</version><scope>runtime</scope></dependency>
  </dependencies>

  <build>
    <finalName>lantern-outbox</finalName>
    <plugins>
      <plugin><artifactId>maven-dependency-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
