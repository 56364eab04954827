# The journal

One file for each design decision: the problem, the options with their numbers, the wrong guesses, and the choice. Times here were
mostly taken once, on a busy machine; [BENCHMARKS.md](../BENCHMARKS.md) has the careful ones.

- [Users' own Spark programs](applications.md)
- [Starting a program again after it has written](restarting-programs.md)
- [Byte-identical output](byte-identical-output.md)
- [Range bounds by row number, and a reference with no pool](recorded-plans.md)
- [Settings that take effect or are refused](spark-settings.md)
- [The order of an RDD's records](rdd-order.md)
- [Coding and reusing more of a program's stages](program-reuse.md)
- [A changing pool, and the doctor](changing-pool.md)
- [Faults on a real pool](chaos.md)
- [Choosing r, and the order of the night](choosing-r.md)
- [Where the night's time goes, and the order of its work](night-order.md)
- [The codes](codes.md)
- [The block format of chunks and pieces](columnar-encoding.md)
- [Shares: encoding an owner's partitions together](shares.md)
- [Codebooks: one model for all of a stage's blocks](codebooks.md)
- [Congestion control for multicast frames](congestion-control.md)
- [Frames on a wide pod: pacing, addresses, and multicast that stops](wide-pod-frames.md)
- [The dashboard: where it runs, what it costs, and how good its estimate is](dashboard.md)
- [The exchange: who knows what](exchange.md)
- [Rounds: a shuffle in which nobody lists the groups](shuffle-rounds.md)
- [A shuffle of twice the memory](depth.md)
- [What a small stage costs, and what slowness costs](fixed-costs.md)
- [Predicting a job's shuffles](explain.md)
- [Fingerprints](fingerprints.md)
- [The JVMs' flags, and the warm-up](jvm-and-warm-up.md)
- [Stages of terabytes](large-stages.md)
- [The launcher](launcher.md)
- [Keeping the link to holders of the pool secret](link-security.md)
- [What other users see, and what a job's text can do](safe-by-default.md)
- [What a connection may do before it has authenticated](unauthenticated-connections.md)
- [Loading](load.md)
- [What a table stores about itself, and what we leave to other formats](table-definitions.md)
- [Comparing tables and statements with stock Spark](differential-test.md)
- [Night files: dependencies, history, and jobs that kill drivers](nights.md)
- [Timing a night when clocks disagree](night-clock.md)
- [Coding a job that reads another's output](needed-outputs.md)
- [SQL jobs that give what stock Spark gives](stock-sql.md)
- [WITH RECURSIVE](recursion.md)
- [Tables in many pods, and six hundred daemons](pods-store.md)
- [A local `get` that is all or nothing](local-get.md)
- [Writing the output files](output-files.md)
- [Pods at work: the leader, and executors that nodes share](pods.md)
- [Files that are out of reach, and programs on a faulty node](out-of-reach.md)
- [A night reads the tables as they were at its submission](snapshots.md)
- [Jobs that kill drivers](deadly-jobs.md)
- [The planner](planner.md)
- [Counting disks and network cards](planner-disks.md)
- [Real machines: what broke when the nodes stopped sharing a host](real-machines.md)
- [One pod of 600 nodes on 214 machines](fleet.md)
- [How we sit on Spark](running-on-spark.md)
- [Partition folders, and Hadoop's file systems](partition-folders.md)
- [Sharing a shuffle between jobs](sharing.md)
- [Losing a node of a wide pod](wide-pod-faults.md)
- [Sick nodes, and losing the driver](sick-nodes.md)
- [Simulating the exchange](simulation.md)
- [Skew](skew.md)
- [Loading and checking in shards](shards.md)
- [Catalogs of a million chunks](large-catalogs.md)
- [Two cores](small-hosts.md)
- [A stable sort](stable-sort.md)
- [The store and the daemon](store.md)
- [Streaming jobs](streaming.md)
- [Queries that nobody here wrote: TPC-H and TPC-DS](tpc.md)
- [The output's second copy](twins.md)
- [Mirrored pairs: can a partner listen?](mirrored-pairs.md)
- [What one wide pod costs, outside its shuffle](wide-pod-costs.md)
- [Mirrored tables: pairs, chunks, appends and replacement](mirrored-tables.md)
- [Racks as failure domains](racks.md)
- [A window operator in generated code](window-operator.md)
- [ZooKeeper: what it doesn't give, and what we added](zookeeper.md)
