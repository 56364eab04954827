# A random script or function that ran only once got no note that P1 cannot apply

**How it shows.** A streaming job with a random reducer, or a random mapper at `--coding 1`, completes with no note, and its reference then has other bytes. No row is lost or repeated.

**Found by.** A developer, while writing the tests of settings and damaged files.

**Cause.** Carpool cannot see into a script or a function. It knows that one is random only when two runs on the same input differ.

**What was fixed.** Two kinds of such evidence were thrown away. A part that was written twice with other bytes, by a replica writer or after a loss, now gives the note
(`OutputCommitterTest.writersWhoseBytesDifferAreNoticed`). And a job whose output stood, because nothing had changed, lost the note of the run that had made that output.
The manifest now keeps it, in the new field `varies` (`StreamTest.aMapperOfRandomKeysLosesAndDuplicatesNothing`).

**What is left.** An input that runs once gives no evidence.

**For users.** `carpool reference` shows whether a job repeats its bytes. Mark a random Python function with `asNondeterministic`.

**An attempt for 0.5.0.** Every part of a streaming job got a replica writer. A random reducer then had its note. But a reducer that appended a line to a file appended it twice, with no fault. A random mapper at `--coding 1` and a reducer that printed the date still had no note. The change was not kept. No fix can be complete, since a script may repeat its bytes during the job and give others tomorrow.

**Fix.** The report no longer implies what nobody has checked. A complete job with code of its own has the note "P1 was not checked", unless it is already known to vary.
Counting each input's runs would not make the note more exact, since two runs on the same day agree about the date. The report derives the note from the job's record, so `run` does not print it every night.
The abridged records of earlier nights do not have it.

**Test.** `StreamTest` expects the note for a sound job, and the other one for a random job.
