# Fixed: After one retry from another folder, a program that only reads is refused in every later night

**How it shows.** A failed night is retried from another working folder, which refuses its complete program. If that has no date among its arguments, later nights refuse it too, until someone gives `--keep` or `--forget-writes`.

**Found by.** A tester of [the fix for such retries](retry-from-another-folder-repeats-its-programs.md), which caused it.

**Cause.** A refusal stands until its user decides, even if Carpool saw no write of the program.

**State.** Open, and no fix has been tried. That fix stays, because the retry used to repeat writes without a word. Carpool does not see every write, so a refusal that lapsed could still repeat some.

**Test.** `known-bugs/run retry-from-another-folder-stops-a-reading-program-in-every-later-night` is expected to fail.

**Outcome.** The above describes release 0.3.0. [Run ids](../run-ids.md) have since replaced its guess at what is a retry, and the script is gone.
