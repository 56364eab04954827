# An append forgot its time zone when it dropped a date format too

**Found by** testing of the fixes.

**How it showed.** A table had been loaded with `dateFormat` and `timeZone`. A file with ISO dates was appended with no option, and its times were nine hours off.

**Cause.** The check tried all the omitted options together, and took a malformed record under them as proof that none was forgotten.

**Fix.** If the files are malformed under all of them, it tries each one alone.

**Test.** `RememberedOptionsTest.aFormatThatNoLongerFitsExcusesNoOtherOption`, which fails without the fix.

**Cost.** Such an append reads its files once more for each omitted option. An option under which any of the new files is malformed is not checked for the others.
