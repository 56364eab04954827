# A retry of a night kept a complete program whose input table had been dropped

**How it showed.** A program copied a table, and another job of its night failed. The table was dropped, and the retry exited with 0. The program's output still had the dropped rows.

**Cause.** `SinceCompletion` took a missing table for one that the program had dropped itself.

**Fix.** A missing table is excused only if a program of that night has dropped or renamed it. Otherwise the program is refused.

**A sibling.** The journal did not know of a table in which a program had wanted no chunk, as when tonight's partition had not arrived. The program was then kept after the partition had been loaded. Such a reading is now recorded too (`Request.ReadNothing`). So is a table that it looked for and did not find, unless it went on to create it.

**Test.** `ResubmissionTest.aProgramIsNotKeptOnceOthersHaveRemovedWhatItReadOrSaved` and `StockProgramsTest.aRetryOfANightKeepsOnlyTheProgramsWhoseInputsAreUnchanged`.

**Cost.** None, besides those refusals.
