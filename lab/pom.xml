<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>lantern</groupId><artifactId>lantern-parent</artifactId><version>${revision}</version></parent>
  <artifactId>lantern-lab</artifactId>
  <description>The dev cluster and the load generator.</description>

  <dependencies>
    <dependency><groupId>lantern</groupId><artifactId>lantern</artifactId><version>${project.version}</version><scope>provided</scope></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
  </dependencies>

  <build>
    <finalName>lantern-lab</finalName>
    <plugins>
      <plugin><artifactId>maven-dependency-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
