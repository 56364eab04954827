# Open: Small shuffles send twice their computed load or more, and the documents exempt them

**How it shows.** On 40 nodes, a `GROUP BY` of 24 groups computes 109 kB and sends 223: headers 21, acknowledgements 13, and the driver's calls and map reports 80. At r=4, 600 groups compute 274 kB and send 595: headers and size lists 167, acknowledgements 49, calls 104. Nothing is repaired or pulled, padding is in the computed load, and the kernel agrees on the frames. The night's job 40 gives 4.8x, and 3.0x on four nodes. Load on the machine plays no part.

**Cause.** Every stage, even an empty one, calls every node to list, open, send, finish, confirm and close (`StageRecovery.run` and `RoundCoordinator.run`, in core/shuffle/src/main/java/carpool/shuffle/coordinator). Every mapper sends every owner something. `CodingRules.cheapest` never tests r=1 against P6.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** Shuffles under 1 MB can send several times their load. There is no way to avoid it.

**Test.** `known-bugs/run small-shuffles-exceed-their-load` is expected to fail. [Its folder](../known-bugs/small-shuffles-exceed-their-load/README.md) has the full description.
