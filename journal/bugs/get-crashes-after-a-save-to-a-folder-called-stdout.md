# `get` crashed after a save to a folder called `_stdout`

**Found by** testing of suspected losses and wrong answers.

**How it showed.** A program printed a line, and saved to `_stdout` and to another folder. `get` failed with `FileAlreadyExistsException`.

**Cause.** A save's folder in the output is named after its target, and nothing kept it from the name of the printed text.

**Fix.** `Outputs` counts `_stdout` and `_SUCCESS` as taken, so such a save becomes `_stdout.2`.

**Test.** `DirectSavesTest.aSaveMayHaveTheNameOfThePrintedText`.

**Cost.** None.
