# A retry read the clock again in `range`, in `IDENTIFIER` and behind `nvl`

**Found by** the testing of SQL jobs and their retries.

**How it showed.** A night was retried on the next day. Jobs with `IDENTIFIER('v' || date_format(current_date(), 'yyyyMMdd'))`, `range(unix_date(current_date()), ...)` or `date(nvl(NULL, 'today'))` replaced their outputs with the next day's rows.

**Cause.** `SeedsAndClock` put the night's time into the analysed plan, and Spark's analyser had evaluated those arguments by then. The text behind `nvl` becomes a constant only in the optimiser.

**Fix.** `EarlyValues` puts a call around each expression that the analyser evaluates, and that function gives its argument the night's time. It covers the values of a `PIVOT` too, and the bodies of views and functions.
Functions such as `nvl` are spelled out before a text is tested for 'today'.

Fixing the clock in the function registry would have missed `CURRENT_DATE` without brackets and `'today'::date`, and would have renamed columns.

**Test.** `SqlScriptTest.whatSparksAnalyserEvaluatesSeesTheNightsTime`.
The test was seen to fail with the fix undone.

**Cost.** A statement with one of those keywords is parsed up to twice more. An error that quotes such an argument shows the added call, `carpool_tonight`.
