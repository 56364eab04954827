# The lost output of a program that overwrote a partition was not made again

**Found by** the testing of the whole pool under faults.

**How it showed.** Both copies of the output of an `INSERT OVERWRITE ... PARTITION` were lost during its night. The night failed with "its input has changed since".

**Cause.** An overwrite scans its target to find the rows to replace, so the target counted as an input, which the program itself had then changed. An overwrite of a new partition counted as an append.

**Fix.** [A remade output is not delivered](remade-program-overwrites-rows-added-since.md), so neither scan nor write is repeated. `Recomputation.obstacle` compares only the tables that the program did not change.

**Test.** `LostOutputTest.aProgramsOutputIsMadeAgainWithoutRepeatingItsWrites`. It was seen to fail when the changed tables were compared too.

**Cost.** None beyond that fix's.
