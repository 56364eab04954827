# A job's settings did not reach its shuffle keys

**How it showed.** With the legacy time parser set, a shuffled join on `to_date` matched 49,998 of 200,000 rows, and a sort misplaced rows. Programs did the same.

**Cause.** A task opened its router, and so generated the key's code, before it asked for its rows. Only asking for the rows puts the job's settings in force.

**Fix.** `RoutedEncoder` opens its route when it is given the first input's rows. Every writer and the reference route through it.

**Test.** `StockSqlTest`, with the job `setting_in_join_key`, and `StockProgramsTest`, with `settings.py`. `ExpressionSettingsTest` tries each setting that changes an expression.

**Cost.** None.
