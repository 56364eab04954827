# Open: A program's printed output is cut at 16 MB, and the job is still marked complete

**How it shows.** A script prints 100,000 lines of CSV, 20 MB in all, as in `carpool run export.py > export.csv`. The command exits 0. Its standard output and the `_stdout` that `get` fetches both hold 83,886 whole lines. They end with half a line and a notice, which a later step reads as data. Neither the standard error nor the report mentions the loss. `spark-submit` prints every line.

**Cause.** `Transcript.printed` in spark/src/main/scala/carpool/spark/shipped/Transcript.scala drops whatever exceeds `MostOutputBytes`. `ApplicationRun.work` then stores the rest as a good output. The reference uses the same class, so it agrees.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** Only the first 16 MB that a program prints are kept, and the job is complete. Write large results with `df.write`.

**Test.** `known-bugs/run printed-output-is-cut-at-16-mb` is expected to fail. [Its folder](../known-bugs/printed-output-is-cut-at-16-mb/README.md) has the full description.
