# `carpool run` ignored the metastore in `$SPARK_CONF_DIR`

**Found by:** testing of suspected losses and wrong answers.

**How it showed.** A Hive program appended to the lake under `spark-submit`. Under `carpool run` in the same shell it made a table of that name in the pool, and exited with 0.

**Cause.** Only `spark-submit` and `spark-sql` read that folder.

**Fix.** `run`, `sql` and `connect` refuse a job that names no metastore while the folder names one. The same holds for `spark.sql.defaultCatalog` and `spark.sql.catalog.spark_catalog` in its `spark-defaults.conf`. The message gives the option for either choice.

**Rejected.** Reading the folder would have been the same mistake the other way round: a job that has saved in the pool's tables so far would save in the lake after the upgrade, with no word.

**Test.** `SparkConfFolderTest`.

**Cost.** Someone who has such a folder and wants the pool's tables must say so with one `--conf`.
