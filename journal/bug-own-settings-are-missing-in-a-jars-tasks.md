# Open: A jar's tasks do not see the job's own settings, and silently use their defaults

**How it shows.** A jar is run with `--conf spark.larkspur.rate=7`. A method reads it with `SparkEnv.get().conf().getInt("spark.larkspur.rate", 1)`, the usual way for code that also runs in tasks. In `main` it gives 7. In a task of an RDD or a Dataset it gives the default, 1, and the job is complete with no warning. Under `spark-submit` it gives 7 everywhere.

**Cause.** Tasks run in the pool's shared executors, whose `SparkConf` is the pool's. `Shipper.ship` in spark/src/main/scala/carpool/spark/app/Shipper.scala sends settings only as local properties, which `ShippedRDD.compute` in spark/src/main/scala/carpool/spark/shipped/ShippedRDD.scala puts in the task's context.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** In a jar's tasks, `SparkEnv.get.conf` lacks the program's settings. Read them in `main`, and pass the values on.

**Test.** `known-bugs/run own-settings-are-missing-in-a-jars-tasks` is expected to fail. [Its folder](../known-bugs/own-settings-are-missing-in-a-jars-tasks/README.md) has the full description.
