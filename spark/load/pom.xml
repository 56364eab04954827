<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.carpool</groupId>
    <artifactId>carpool-spark</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>carpool-spark-load</artifactId>
  <description>Reading source files into the pool's tables.</description>

  <dependencies>
    <dependency>
      <groupId>dev.carpool</groupId>
      <artifactId>carpool-spark-optimizer</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
