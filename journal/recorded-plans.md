# Range bounds by row number, and a reference with no pool

## The problem

The same files, loaded with `--coding 1` and `--coding 4`, gave an `ORDER BY` job the same rows in other files. We reproduced that on
the earlier code: 100,000 shipments sorted by weight had a first file of 482 kB at r=1 and of 297 kB at r=4. The cause was the sample: each chunk drew its own share of keys, and chunks are cut to fit the code's batches. Also, `reference` read
the pool's chunks, so it could check neither the loading nor an output whose pool was gone.

## The sample

The bounds must be a function of the sequence of rows alone. The options were weighed, not measured:

| Option | Verdict |
|---|---|
| The k keys with the smallest hashes | It samples distinct values, so a frequent key would count once. |
| The k rows whose numbers in the table have the smallest hashes | Each chunk must send k candidates to be exact, and the number must be carried through every operator. |
| A fixed share of the table's rows, drawn before any filter | A filter that keeps one row in a thousand leaves almost no sample. |
| **Count each input's rows, then draw by number over all inputs** | Chosen. It is exact after any operator, and sends only the sample. |

The rows are divided into equal runs, and one is drawn from each. The catalog has the counts where a sort reads a table unfiltered. After a filter
or a broadcast join they cost one more small stage, which reads only the filter's columns. The sample now reads only the columns of the filter and
the keys, where it used to read all. A sort after a shuffle still samples each partition by itself, since those do not depend on the chunks.

**Wrong guess: that the sample was the only cause.** The number of partitions, the number of narrow ranges and the choice of a broadcast went by a table's
stored bytes. Those vary with the chunks, because small chunks compress worse, so a table near a threshold would still get other files. Plans now go by the
loader's estimate (within 1% of the stored size for five of the night's tables at 1M rows), which is made before any cut, from slices that no longer depend on the loader's cores. After a filter on partition folders they go by the rows of
the wanted folders, not by those of the chunks that hold them. Tables of earlier releases have no estimate and keep their plans.

The default number of partitions still follows the pod's cores, since a night's speed depends on it. `spark.sql.shuffle.partitions` sets it, and
then a sort has exactly that many ranges.

On the night at 1M rows and five nodes, every job has as many stages as before, and 39 of the 40 outputs have the same bytes as before. The other is the
one large sort, which has its 32 files with new bounds. The night shuffled 82.4 MB against 82.2 MB. It was not timed.

## The recorded plan

- **Finding changed files.** A digest of each file would have the loader read everything once more. A file's time changes when it is copied. But the catalog
  already has each chunk's digest, and the encoding depends on the rows alone, so the reference encodes the chunks again and compares. That costs the load
  nothing. Sizes give a quicker and plainer message for most changes.
- **Nothing is inferred again.** The plan has the resolved reader options, both schemas and the list of files. Running the load's inference again would
  take in files that were added later, and could choose other types.
- **It is put together when it is fetched.** Storing it with each output would put every table's list of chunks in ZooKeeper once for each job. Only the
  choices are stored with the output. The price is that `get-plan` must come before the table is replaced, as `reference` with a pool always had to.
- **Bounds and hot keys are checked, not trusted.** They follow from the rows, so the reference works them out and compares. That needs no exact
  encoding of every key type, and no names for stages that hold both with and without sharing. A choice that does not follow from the rows, such as an
  adaptive one, will have to be read from the plan instead, and the version raised.
- **Checked beyond the tests:** all 40 jobs of the night, run together with sharing at 1M rows, came out identical from their plans after the pool was deleted.
  So did gzipped text, CSV with quoted line breaks or malformed records, JSON appended with fewer fields, and folders of timestamps and nulls.
- **A job is not refused for looking random.** `rand(42)` gives the same rows on the same chunks. The reference runs it, and refuses only if the bytes differ.
