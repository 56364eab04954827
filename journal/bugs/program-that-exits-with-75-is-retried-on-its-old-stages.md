# A program that exited with 75 was retried on its old stages

**Found by** testing of the fixes to programs.

**How it showed.** A program found a draft tariff and exited with 75, the usual status for "try again later". Its retry reused the rows at the draft's price.

**Cause.** The pool's own code in a program's process ends with that status when its node will not do, so the exit counted as a fault.

**Fix.** That code now also prints a line, and only the two together count.

**Test.** `ProgramsTest#aRerunReusesAFunctionsMapsOnlyAfterAFaultAndNeverAnActionsTasks`, whose program fails with 75.

**Cost.** None. The statuses 137 and 143 still count as a kill.
