<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.carpool</groupId>
    <artifactId>carpool-spark</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>carpool-spark-columnar</artifactId>
  <description>Rows in columns: encoding, sorting, aggregating and writing them.</description>
</project>
