# A program read its old copy of some files after a Hadoop setting had changed how they are read

**How it showed.** A program read ORC files whose columns had been renamed, and got nulls. Run again with `spark.hadoop.orc.force.positional.evolution=true`, it still got nulls, where Spark gives the values. The same happened when a program changed such a setting between two queries.

**Found by.** A tester who compared programs with stock Spark.

**Cause.** `FileTables` named the copy after the reader's options and the `spark.sql.*` settings, but not after the reader's Hadoop configuration.

**Fix.** The name also holds the Hadoop settings of the ORC, Parquet and text readers and of the codecs. The rest of the configuration is left out, since some of it differs in each try, and a restart must find its copy.

**Test.** `ReadersSettingsTest`.

**Cost.** A program that has such a setting copies its files once more after the upgrade, and whenever the setting changes.
