# The journal

One page for each design decision: the problem, the options with their numbers, the wrong guesses, and the choice. Times here were
mostly taken once, on a busy machine; [BENCHMARKS.md](../BENCHMARKS.md) has the careful ones. The pages on single bugs are in [bugs/](bugs/README.md).

## Read these first

1. [The codes](codes.md): why unequal nodes need other codes than the textbook's.
2. [Rounds](shuffle-rounds.md): how 600 nodes code without listing their groups.
3. [Mirrored pairs](mirrored-pairs.md): how an output gets its second copy without sending it.
4. [Sharing a shuffle between jobs](sharing.md), which saves more than coding does.
5. [Kept runs](kept-runs.md): why the next night is cheaper than the first.
6. [Byte-identical output](byte-identical-output.md): what it takes for every run to give the same files.
7. [The promises](promises.md): why a failure costs only time.
8. [Running on Spark](running-on-spark.md): what is Spark's, and what is ours.
9. [The scale model](scale-model.md): the planner against real, slow disks.
10. [Where the night's time goes](where-the-time-goes.md): what a wide pod still gets wrong.

## The coded shuffle

- [The codes](codes.md)
- [The exchange: who knows what](exchange.md)
- [Rounds: a shuffle in which nobody lists the groups](shuffle-rounds.md)
- [Shares: encoding an owner's partitions together](shares.md)
- [Choosing r, and the order of the night](choosing-r.md)
- [Mirrored pairs: can a partner listen?](mirrored-pairs.md)
- [Mirrored tables: pairs, chunks, appends and replacement](mirrored-tables.md)
- [Balancing the partners of a pair](balanced-partners.md)
- [The output's second copy](twins.md)
- [Replica writers listen to the last uncoded shuffle](listeners.md)
- [Requests and replies](replies.md)
- [Replies to very large tables, and kept requests](large-replies.md)
- [Nights of wide fact tables](marts.md)
- [Cheaper replies, and a workload that they were not fitted to](cheaper-replies.md)
- [A broadcast join's rows are multicast](multicast-broadcasts.md)
- [Key stripes: a sort shares a shuffle](key-stripes.md)
- [Codebooks: one model for all of a stage's blocks](codebooks.md)
- [The block format of chunks and pieces](columnar-encoding.md)
- [Congestion control for multicast frames](congestion-control.md)
- [Frames on a wide pod: pacing, addresses, and multicast that stops](wide-pod-frames.md)
- [Congestion control from 5 Mbit/s to 200 Gbit/s](fast-links.md)
- [Finding and following the link's rate](link-rate.md)
- [Coding a job that reads another's output](needed-outputs.md)

## Shuffling less

- [Sharing a shuffle between jobs](sharing.md)
- [A partial aggregate on a shared shuffle](aggregate-rides.md)
- [Kept runs: the next night shuffles only what is new](kept-runs.md)
- [Pieces that a node has from an earlier night](kept-inboxes.md)
- [Indexes: the shuffle belongs to the table](indexes.md)
- [Adopted results: the next night computes only what changed](adopted-results.md)
- [Where the next night's bytes and the cold night's processor time go](night-bytes.md)
- [Shuffling an append before the night](prepare.md)
- [Asking for indexes, and keeping them current](index-upkeep.md)
- [The sweep: jobs read a partition together](sweep.md)
- [Admitting jobs by bytes, and refusing those that cannot fit](admission.md)
- [Stage files are a cache](stage-cache.md)
- [Fingerprints](fingerprints.md)
- [Fewer and narrower exchanges](fewer-exchanges.md)
- [Neighbouring keys go to the same partition](neighbour-keys.md)
- [Plans that follow the rows](plans-from-the-rows.md)
- [Joining the smaller tables first](join-order.md)
- [Skew](skew.md)
- [Frozen cuts: keeping the shuffles of hot keys](frozen-cuts.md)
- [Windows with a hot key](hot-windows.md)
- [Distinct counts, and partial aggregates that shrink nothing](distinct-counts.md)
- [Coding and reusing more of a program's stages](program-reuse.md)
- [Kept runs are checked against their chunks, and given up by name](checked-runs.md)

## Operators and processor time

- [How we sit on Spark](running-on-spark.md)
- [Maps that keep their columns](columnar-maps.md)
- [The CPU of maps, compilers and daemons](map-side-cpu.md)
- [Reading only a scan's columns](column-reads.md)
- [The batched aggregate](batched-aggregate.md)
- [Wide decimals as two longs](decimals.md)
- [Sorted runs: an owner sorts a shuffle once, for all its readers](sorted-runs.md)
- [A stable sort](stable-sort.md)
- [The sort keeps rows in columns](columnar-sort.md)
- [Reducers pass rows on in pages](paged-rows.md)
- [Compiling each generated loop once, and the roofline beside DuckDB](fewer-compilations.md)
- [A window operator in generated code](window-operator.md)
- [The memory of broadcast joins](broadcast-tables.md)
- [Writing the output files](output-files.md)
- [Executors' CPU: the cache of generated classes, and Parquet's writer](executor-cpu.md)
- [The JVMs' flags, and the warm-up](jvm-and-warm-up.md)
- [What a small stage costs, and what slowness costs](fixed-costs.md)
- [Wide rows, long strings, decimals and nested types](other-shapes.md)
- [Small commands: a tiny query, `show` and a small append](small-commands.md)

## The same answer every time

- [Byte-identical output](byte-identical-output.md)
- [Range bounds by row number, and a reference with no pool](recorded-plans.md)
- [The order of an RDD's records](rdd-order.md)
- [SQL jobs that give what stock Spark gives](stock-sql.md)
- [Looking for the planner's mistakes elsewhere](plan-rule-siblings.md)
- [One list of planning rules](plan-rules.md)
- [WITH RECURSIVE](recursion.md)
- [Settings that take effect or are refused](spark-settings.md)
- [Counts have 64 bits](64-bit-counts.md)

## The night

- [Night files: dependencies, history, and jobs that kill drivers](nights.md)
- [Queues, guests and preemption](queues.md)
- [Where the night's time goes, and the order of its work](night-order.md)
- [The whole night, as the faster operators landed](night-figures.md)
- [Benchmarks of versions 0.1.0 to 0.5.0](earlier-benchmarks.md)
- [A retry says that it is one](run-ids.md)
- [A retry's options name their job](retry-options.md)
- [One clock for a retry](retry-clock.md)
- [A night reads the tables as they were at its submission](snapshots.md)
- [A night does not succeed while one of its outputs is lost](lost-outputs.md)
- [Timing a night when clocks disagree](night-clock.md)
- [Predicting a job's shuffles](explain.md)
- [The dashboard: where it runs, what it costs, and how good its estimate is](dashboard.md)

## Faults

- [Why the promises hold](promises.md)
- [Sick nodes, and losing the driver](sick-nodes.md)
- [Losing a node of a wide pod](wide-pod-faults.md)
- [A new driver adopts the parts that are already written](finished-parts.md)
- [Idle nodes take queued tasks](task-stealing.md)
- [Nodes that only lag](lagging-nodes.md)
- [Every job against its computed load](jobs-against-their-load.md)
- [A program that took 447 s under faults](slow-program-under-faults.md)
- [An executor that only collects garbage](out-of-memory.md)
- [Files that are out of reach, and programs on a faulty node](out-of-reach.md)
- [Jobs that kill drivers](deadly-jobs.md)
- [What a fault cost](fault-costs.md)
- [A lost node or rack costs few copies](stand-in-writers.md)
- [Racks as failure domains](racks.md)
- [ZooKeeper: what it doesn't give, and what we added](zookeeper.md)
- [A ZooKeeper server restarts while another is down](zookeeper-restart-with-a-server-down.md)
- [A wide pool starts with one keeper missing](seven-keepers.md)
- [The states of a node, and keeping its queue short](node-states.md)
- [What the fixes of 0.7.0 cost the night](cost-of-the-0.7.0-fixes.md)

## Tables and storage

- [The store and the daemon](store.md)
- [Loading](load.md)
- [A table knows its files: safe appends, syncs and drops](append-and-sync.md)
- [Where a sound source looks like a harmful one, ask once](trusted-sources.md)
- [Four habits of ordinary CSV files](ordinary-csv.md)
- [What a table stores about itself, and what we leave to other formats](table-definitions.md)
- [Partition folders, and Hadoop's file systems](partition-folders.md)
- [Loading and checking in shards](shards.md)
- [Catalogs of a million chunks](large-catalogs.md)
- [Tables in many pods, and six hundred daemons](pods-store.md)
- [A node with several disks](several-disks.md)
- [The guards on faulty disks](disk-faults.md)
- [A local `get` that is all or nothing](local-get.md)
- [One test says what a number is](number-styles.md)

## Users' programs and lakes

- [Users' own Spark programs](applications.md)
- [Starting programs sooner, and more at once](starting-programs.md)
- [PySpark scripts take turns in a JVM](python-programs-take-turns.md)
- [spark-submit](spark-submit.md)
- [Kerberos](kerberos.md)
- [Streams with availableNow, and MLlib](available-now.md)
- [A program's actions in the report, and Spark's event log](actions.md)
- [Executors that end with their program](program-executors.md)
- [The state that could pass from one job to another](state-between-jobs.md)
- [Starting a program again after it has written](restarting-programs.md)
- [Tasks save straight to the lake](direct-saves.md)
- [Programs that outlive their driver](programs-outlive-their-driver.md)
- [Resuming SQL scripts](resuming-scripts.md)
- [Working on a Hive metastore](metastore.md)
- [Caching a lake](lake-cache.md)
- [Delta Lake's logs are read in the program](delta-logs.md)
- [Scripts that share their shuffles](scripts-that-share.md)
- [Every program hands over plans](programs-hand-over-plans.md)
- [Streaming jobs](streaming.md)
- [A save to a path that is whole](saving-to-paths.md)
- [Writes that last, and are repeated only when allowed](lasting-writes.md)
- [Commits on an object store, where a rename is many copies](object-store-commits.md)
- [A program's own functions run no more often than on Spark](own-functions-run-once.md)
- [A jar's static fields are checked where they are used](static-fields.md)
- [A save commits only what its tasks reported](checked-saves.md)
- [A statement reads a table in one way](one-way-to-read-a-table.md)

## Scale and planning

- [The planner](planner.md)
- [Counting disks and network cards](planner-disks.md)
- [Planning the next night and a lost node, and pricing the disks](planner-next-night.md)
- [Planning for a lost rack, half of the link, and HDFS](planner-lost-rack.md)
- [Projecting the night from thin samples of the full-size data](full-size-projection.md)
- [Pods at work: the leader, and executors that nodes share](pods.md)
- [What one wide pod costs, outside its shuffle](wide-pod-costs.md)
- [The driver's loop with a whole night's stages](driver-loop.md)
- [Stages of terabytes](large-stages.md)
- [A shuffle of twice the memory](depth.md)
- [Real machines: what broke when the nodes stopped sharing a host](real-machines.md)
- [One pod of 600 nodes on 214 machines](fleet.md)
- [A scale model of Larkspur on 16 machines](scale-model.md)
- [The scale model, with indexes and adopted results](scale-model-with-indexes.md)
- [Where the night's time goes, on 150 machines](where-the-time-goes.md)
- [The long tail on 150 machines](long-tail.md)
- [A driver that does not make its own storms](driver-at-scale.md)
- [Two cores](small-hosts.md)

## Operations and security

- [A changing pool, and the doctor](changing-pool.md)
- [A rolling restart](rolling-restart.md)
- [The launcher](launcher.md)
- [Installing: a wheel and an Ansible role](installing.md)
- [Keeping the link to holders of the pool secret](link-security.md)
- [What other users see, and what a job's text can do](safe-by-default.md)
- [What a connection may do before it has authenticated](unauthenticated-connections.md)
- [Handing a shell's variables to a program](shell-variables.md)

## The code and its tests

- [The layout of the sources](layout.md)
- [Where the driver and the shuffle can be extended](driver-interfaces.md)
- [Simulating the exchange](simulation.md)
- [Faults on a real pool](chaos.md)
- [Aiming faults at the default paths](chaos-nights.md)
- [Tests that had become looser, and statements that had left the guides](looser-tests.md)
- [Suspected losses and wrong answers, and what became of each](suspicions.md)
- [Comparing tables and statements with stock Spark](differential-test.md)
- [Queries that nobody here wrote: TPC-H and TPC-DS](tpc.md)
- [Running the whole suite in one pass](test-runner.md)
- [A cheaper test run, and a shorter edit loop](ci.md)
