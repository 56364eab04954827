# The lines of a Windows text file kept their carriage returns

**Found by:** loading sample files as other systems save them.

**How it showed.** Each value of a text table ended with a carriage return, which stock Spark would have removed.

**Cause.** Only a newline ends a line of `--format text`, so that a streaming job gets its input byte for byte.

**Fix.** Without `--option lineSep`, a file is refused if all the lines in its first 64 KiB end in the way of Windows, or all with a bare carriage return. The message gives the option for either meaning.

**Test.** `ListedValuesTest.linesDoNotKeepTheirCarriageReturnsUnasked`.

**Tried or rejected.** Removing them unasked would make an append differ from the rows that its table already has.

**Cost.** Such files need the option.
