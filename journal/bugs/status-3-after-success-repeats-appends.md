# `run` exited with 3 after it had noted its success, and the retry appended again

**How it showed.** The nodes were killed a tenth of a second after a program had completed. `run` exited with 3, a scheduler retried it, and the table had every row twice.

**Found by.** A tester of the core.

**Cause.** A client notes in the journal that it is about to report success, which ends the night's retries. If the reply to that note was lost, the command failed although the note stood.

**Fix.** The night is complete by then, so the command exits with 0 either way. It leaves an unanswered note in the pool's folder, and the next submission from there sends it first. The note no longer waits for witnesses.

**What is left.** A client that is killed between the note and its exit [is retried as a new night](client-killed-as-it-exits-repeats-its-programs.md).

**Test.** `SuccessNotesTest`.

**Cost.** If the note did not arrive, the same command from another machine within 20 hours is taken for a retry. `run` warns of that.
