# A save to a relative path vanished with the program

**How it showed.** A script that was submitted from a folder that only the client had appended to `history` on two nights. Both exited with 0, and the second found only its own rows.

**Cause.** The working folder fell back to the program's scratch folder, which is deleted at its end.

**Fix.** The fallback is now a `SubstituteFolder`, and `LocalSaves` refuses a save into it. A DataFrame that is saved whole is allowed with a note, since the job's output has its rows. Other files that are left there fail the job. At first Spark's own checkpoints did so too, after `setCheckpointDir` with a relative path. They are now excused.

**Test.** `LocalSavesTest`, and `ProgramWritesTest.aSaveThatWouldVanishOrMixWithAnotherIsRefused`.

**Not done.** Keeping those files in the output would still have lost a file that each night appends to.

**Cost.** A program that leaves even a needless file in such a folder now fails.
