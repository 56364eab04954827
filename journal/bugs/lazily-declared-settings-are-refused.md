# Five of Spark's settings were refused as unknown

**How it showed.** `SET spark.sql.legacy.collationAwareHashFunctions=true`, or one of the four settings `spark.sql.collation.*`, failed with "Spark has no such setting", unless an earlier job on that driver had made Spark read it.

**Found by.** A developer, while writing the tests of settings and damaged files.

**Cause.** Spark declares these five only when it first reads them, and `JobSettings` asked its list of declared settings. By reading, an executor could also take one for a program's own, and remove it when that program's turn ended (`SettingsTurns`).

**Fix.** `SettingsRegistry` has Spark declare all its SQL settings before anything looks at the list.

**Test.** `SqlScriptTest.aSettingIsKnownBeforeSparkHasReadIt`. `ExpressionSettingsTest` found it.

**Cost.** None.
