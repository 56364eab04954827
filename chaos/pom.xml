<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.carpool</groupId>
    <artifactId>carpool</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>carpool-chaos</artifactId>
  <description>The command that injects faults into a pool of its own and checks every promise.</description>

  <dependencies>
    <dependency>
      <groupId>dev.carpool</groupId>
      <artifactId>carpool-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
