<?xml version="1.0"?>
<!-- Sends a program's MapReduce jobs to carpool.spark.program.compat.MapReduceRefusal. -->
<configuration>
  <property>
    <name>mapreduce.framework.name</name>
    <value>carpool</value>
    <final>true</final>
  </property>
</configuration>
