# Open: `lookup` on an RDD whose keys are enums finds nothing

**How it shows.** A jar totals 600 records by an enum of six constants, with `reduceByKey`, and calls `lookup` for each. It gets an empty list each time, unless a key falls in the right partition by chance, and the job is complete. Stock Spark in local mode gives `[100]` for each. With the constants' names as keys, so does Carpool.

**Cause.** `Keys.partition` in spark/src/main/scala/org/apache/spark/carpool/Keys.scala routes an enum by its name. The RDD still claims Spark's `HashPartitioner`, which `lookup` asks with the enum itself, so it reads another partition.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `lookup` of an enum key finds nothing. Use the constant's name as the key.

**Test.** `known-bugs/run rdd-lookup-of-an-enum-key-finds-nothing` is expected to fail. [Its folder](../known-bugs/rdd-lookup-of-an-enum-key-finds-nothing/README.md) has the full description.
