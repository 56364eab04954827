# Coding and reusing more of a program's stages

Three common things in a program cost it the coded shuffle or P5: `sc.textFile`, accumulators, and a class of the script's own. Only the
chosen options were built.

## Text files

| | For | Against |
|---|---|---|
| Cut the lines into chunks like any table, and make those the partitions | Fills the code's batches exactly | A jar's `textFile` can't be intercepted, and it has counted its partitions before we see it. Code that drops each file's header would break |
| **Keep Spark's splits, and store each as a chunk** | Partitions, lines and offsets are Spark's, for its own RDD reads them | Few splits leave batches empty |

`TextSplits` reads the splits, `Chunking.place` deals them to batches, and a reader of chunks takes the RDD's place when a stage is packed.
A script that names no `minPartitions` gets enough of them. On 5 equal nodes at r=3, a word count of 16M words in 32 splits shuffled
8.9 MB against 52.6 MB uncoded. So few nodes flatter it.

For `input_file_name()` the table gets a column of paths, and a filter that is always true tells Spark each row's. So the function
works wherever it stands in the query.

An empty split used to have no chunk, and so no holders, and was mapped on one node whatever r was. That made `ProgramsTest` fail twice on a busy host: one map ran
again after the driver's node was killed. Load alone did not reproduce it (four runs, at load averages of 80 to 290), and the straggling replica that we suspected never appeared.
The nodes' folders showed the cause: the test's file has an empty third split, which only `mid3` had mapped. With the driver moved to `mid3`, the first run failed in the
same way, so load probably mattered only by changing who won the election. Excusing the map would have weakened the test. Now an empty split is stored as one row that stands for no
record, and the same run maps nothing again.

## Accumulators

| | For | Against |
|---|---|---|
| In the rows of the map output | Nothing new to store | A timing accumulator would make replicas differ |
| In the journal, with the roots | Durable | A driver that dies during the map has journalled nothing, and values can be large |
| **In the map output's file, outside its root** | There exactly when the output is | A few more lines in the exchange |

That is the output's *memo*. A survey offers an output only with its memo intact. Spark numbers accumulators together with its own
metrics, so a stage calls each by its place in the stage's code instead.

## Classes

cloudpickle gives each class that it pickles by value a random id. Leaving the id out of the stage's digest would be wrong: reused
records would then be of another class than the script's, and `isinstance` would fail. Naming it after the class would let a pickle
from another program overwrite it. So the id is a digest of the definition, and the script adds a count for classes that are defined
alike. Workers do the same without the count, which also makes replicas agree when a function makes a named tuple of its own.

Wrong guess: that the id was all. The restart test once mapped a chunk again, for its replicas had differed. Each batch of records
holds its classes, and pickle writes a string once if it is one object, which depends on what that worker had interned before. Workers
now pickle a class apart, once for each task, with equal strings as one.

## Ids that drift

Found by reading: loading files makes broadcasts, and delivering a write makes RDDs. A restart need not load, and the reference delivers
nothing. Later ids would then differ, and they are in digests and seed `sortBy`'s sample. Both steps now use up a fixed number of ids.

`carpool chaos` found one more. Some operators are packed whole, with a number that counts all the plans so far, and a restart that
appends to a table plans less than the attempt that created it. Comparing the packed bytes of two runs showed it. It is now zeroed. The restart
test then found an expression's id beside the function of a `mapInArrow`, as a plain number.
