# `--forget-writes` repeated a program that no refusal had named, if a later run had had its name

**How it showed.** Monday's night completed `report` and `billing`, and then `billing` ran alone as Tuesday. A retry of Monday with an edited `report` was refused, and advised `--forget-writes`. That also ran `billing` again, which appended Monday's rows a second time.

**Found by.** A tester of [an earlier fix](forget-writes-repeats-a-program-that-no-refusal-named.md).

**Cause.** The refusal of `report` ends the submission, so that of `billing` was never shown. Its list of the other programs that the option would repeat had only those whose latest run was Monday's.

**Fix.** The list has every program that has completed under the run id and would be repeated. The option still repeats them, so a user who wants only `report` must leave `billing` out of the command.

**Test.** `RunIdTest.aRefusalNamesTheProgramOfALaterRunThatItsAdviceWouldRepeat`, which fails without the fix.

**Cost.** None.
