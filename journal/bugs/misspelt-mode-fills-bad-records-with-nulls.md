# A misspelt mode turned off every check

**How it showed.** `--option mode=DROP_MALFORMED` stored malformed records, filled up with nulls.

**Cause.** Spark takes an unknown mode for `PERMISSIVE`, and ignores an unknown option.

**Fix.** `SourceFormat` refuses an unknown mode, locale or option. A name with a dot is a setting of Hadoop's, and is passed on.

**Test.** `ExactLoadTest.aMisspeltOptionIsRefused`.

**Cost.** A command with an option of another format, such as `header` for Parquet, is now refused.
