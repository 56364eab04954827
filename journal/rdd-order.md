# The order of an RDD's records

## The problem

[DataFrames](byte-identical-output.md) were made independent of memory, but RDDs were left to Spark, which broke P1. Its bytecode
and PySpark's source show these causes:

| Where | What changes |
|---|---|
| `ExternalAppendOnlyMap`: the shuffle reader, `cogroup` and so every join, and `combineByKey` and `distinct` on an RDD that has the right partitioner | A spill changes the order of keys, and merges partial sums instead of adding values |
| `ExternalSorter`: the reader, and `repartitionAndSortWithinPartitions` on such an RDD | The merge of spills reorders equal keys |
| PySpark's `ExternalMerger` and `ExternalGroupBy` | They spill by the worker's resident size, into buckets that are seeded by a memory address |
| PySpark's `partitionBy` | It cuts batches by resident size, so a map's replicas differ |
| A Java enum as a key | Its hash code differs between JVMs, so one key goes to several partitions. Stock Spark on a cluster has this too |
| Spark Connect's Python functions | They bring no `PYTHONHASHSEED`, so each node orders a set of strings in its own way |

## The options

Only the chosen ones were built.

| | For | Against |
|---|---|---|
| Spark's own, told to spill every n records | Two settings | No n suits both integers and documents |
| The same, at an estimated size | Two settings | The estimate depends on the JVM's pointer size, and so on its heap |
| Serialise each record into our stable sorter | Fast comparisons | Java serialisation writes a class's description with every record |
| **JVM: number the records, and give Spark's sorter an order without ties** | Uses all the memory there is, and spills cannot show | Grouping pays for a sort |
| **Python: spill at a weight that is computed from the records' values** | Keeps the hash table | `spark.python.worker.memory` shapes the result, though no node's memory does |

`StableRecords` groups by sorting on the key's hash, and then folds each key's values as they came. `Packer` swaps it into the four
places outside the reader. The map side combines in rounds of a fixed count. In Python, our daemon puts the classes of
`carpool_spills.py` under the names that PySpark's pickled functions ask for.

## What was measured

A jar ran `reduceByKey` of doubles, `groupByKey`, `cogroup` and `sortByKey` over 8M rows, on two nodes of 1 GB and two of 8 GB. Each
operator spilled 21 to 29 MB on each small node and nothing on the large ones. The digests of the sequences were those of
`carpool reference`. `StableRecordsTest` compares 3 MB with ample memory, and `ProgramsTest` has Python spill at 1 MB.

## Keys

A key's hash must be the same in every process. [Another page](bugs/rdd-key-with-none-or-enum-is-split.md) has the keys whose hashes come from addresses.
