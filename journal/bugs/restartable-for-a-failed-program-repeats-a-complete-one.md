# `--restartable` for a failed program repeated a complete one

**Found by** the testing of nights and their retries.

**How it showed.** One program completed, with writes that Carpool cannot see. Another failed, and its error advised `--restartable`. A late row had changed the first program's input, so that retry ran it again, and exited with 0.

**Cause.** Options are not applied to a complete program while another has stopped halfway, but `RetryRules` asked that only of a program with recorded writes.

**Fix.** It asks that of every complete program.

**Test.** `RunIdTest.restartableForAFailedProgramRepeatsNoUnseenWriteOfACompleteOne`. It was seen to fail without the fix.

**Cost.** Such a program is refused once, unless it was restartable when it ran.
