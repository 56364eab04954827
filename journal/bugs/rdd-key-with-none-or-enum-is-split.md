# An RDD key that held `None` or a Java enum went to several partitions

**How it showed.** `reduceByKey` gave about 20 totals for 7 keys, when the key was a record that held an enum, or a frozen dataclass or a frozenset that held `None`.

**Cause.** Those hashes come from addresses, which differ between processes. Only tuples were looked into.

**Fix.** In the JVM, `PortableEnums` makes `Enum.hashCode` hash the constant's name, in every process that runs a program's code. So any key that holds an enum hashes alike, whoever wrote its `hashCode`. It leaves alone the JDK's internal enums, and the few that the JVM has loaded before `main`, since they may be in hash tables already. (The first fix left out most of the JDK's, so a key such as `Character.UnicodeScript`, which had worked, failed the job.) In Python, `carpool_keys.py` looks into tuples and frozensets, and runs a class's own `__hash__` with a `hash` that does the same. Other keys keep the partitions that Spark gives them.

For what is left, such as a hash of a `Class` or of `id()`, each reducer checks that its keys hash to its partition, and fails the job if one that equals its own copy does not. The check cannot see a key whose every part happens to be reduced by the process that mapped it.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java`, `keys.py`, `Unportable.java` and `unportable.py`.

**Cost.** Reducers hash each key once more. In Python that is one more step after `partitionBy`, and each hash takes one more call. Neither is measured.
