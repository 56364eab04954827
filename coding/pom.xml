<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.carpool</groupId>
    <artifactId>carpool</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>carpool-coding</artifactId>
  <description>Weights, codes, ownership, the split and XOR. No sockets, files, clocks or threads.</description>
</project>
