# A jar found its standard input empty

**Found by:** testing of suspected losses and wrong answers.

**How it showed.** A jar read parcel ids from a pipe, found none, overwrote its folder with nothing and exited with 0.

**Cause.** A program's process has `/dev/null` as its input, so an input that was dropped looked like an empty one.

**Fix.** The command notes in the job whether its own input may have had anything, without reading it. If so, a read of `System.in` ends the program with a message. It does not throw, because `Scanner` takes an `IOException` for the end.
Descriptor 0 is then a file that cannot be read, so `/dev/stdin` and child processes fail too. `carpool run` does the same. With `/dev/null` or an empty file, and in cluster mode, the input is empty as before.

**Not done.** The input is refused, and not forwarded. Reading it in advance would take it from the next command of a shell's loop, and forwarding it on demand needs a copy for a second try.

**Test.** `SparkSubmitTest.aJarHasItsShellsVariablesAndFailsRatherThanFindItsInputEmpty`.

**Cost.** No time. A jar that polled a terminal or an idle pipe now needs `</dev/null`.
