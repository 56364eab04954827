# A retry of a night kept a complete program although the files that it read had changed

**How it showed.** A program summed a CSV file, and another job of its night failed. Someone corrected the file and ran the night again. It exited with 0, and the sum was the old one.

**Cause.** `Resubmission` compared only the pool's tables. The journal did not know what else a program had read.

**Fix.** Before Spark lists a path or a glob for a program, `InputRecorder` puts a digest of its files' names and versions in the journal (`OutsideInputs`). At the program's end it takes in the files that have gone, and the paths that the program has saved to. A client that may be submitting a retry lists the same paths again. The program is kept only if all the digests are equal. Otherwise it is refused, and never run again unasked, so no append is repeated. A program that read a database through Spark is refused too, since nothing tells whether that has changed.

**Holes in that fix.** Any write below an input path excused every change there while the program ran, such as a file that arrived while it archived another, and over 50 writes excused all changes anywhere. Now each new file must be at a target of its writes. A program was also kept if its files had only sizes and times, or if an earlier release had run it and recorded no inputs. Both are now refused.

**Test.** `InputRecorderTest`, `ResubmissionTest.aProgramIsNotKeptIfTheReleaseThatRanItRecordedNoInputs`, `ResubmissionTest.aProgramIsKeptOnlyWhileWhatItReadOutsideThePoolIsKnownToBeUnchanged` and `StockProgramsTest.aRetryOfANightKeepsOnlyTheProgramsWhoseInputsAreUnchanged`.

**Options that we rejected.** Refusing every program that has read a file would leave most nights without a safe retry.

**Limits.** This did not cover what a program's own code reads, such as Python's `open()`. [A later fix does](retry-misses-what-a-programs-own-code-read.md).

**Cost.** A program lists each input path twice more, and makes a transaction for it. A retry starts one more JVM on the client. It refuses a program that read a database, or whose files were only touched, or are out of the client's reach. The job's record has a new field.
