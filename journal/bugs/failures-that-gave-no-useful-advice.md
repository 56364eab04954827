# Three failures did not say what to change

**How they showed.** A program that its watchdog killed "was killed, with status 137". A multi-insert that was too large to commit was told to submit fewer jobs. A drain that met a lost output was told to drop something, but an output cannot be dropped.

**Found by.** A developer, while looking for hangs and needless failures.

**Fix.** The watchdog leaves word before it kills, and the failure names the driver's pause. The other two messages now give the remedy for these cases too: fewer tables in a statement, and running a job of the output's name again.

**Tests.** `ProcessTreeGuardTest` and `WriterTest`. The drain's wording has none.

**Cost.** None.
