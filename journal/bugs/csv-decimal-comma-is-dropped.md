# A decimal comma was dropped

**How it showed.** `7,25` was loaded into a `DECIMAL` column as 725.

**Cause.** Spark deletes every grouping separator of its locale from a decimal, wherever it stands.

**Fix.** `ExactValues` accepts a grouping separator only between groups of digits. Without a locale it accepts none in a file that is separated by
`;`. The refusal names `--option locale=de`, with which `12.5` is refused in the same way.

**Test.** `ExactLoadTest.aDecimalCommaNeedsItsLocale`.

**Cost.** Nothing beyond the pass that checks all values.
