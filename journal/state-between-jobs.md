# The state that could pass from one job to another

On a Spark cluster each application has its own JVMs. In a pool, jobs without JVM code share the executors, and SQL scripts take turns in one process. So any static state of Spark, Hadoop or Hive could carry one job's settings, files or credentials into another.

This page was written when all jobs shared the executors. Jobs with JVM code now have [their own](program-executors.md), so of the classes that the first table names only `ProgramEnvironment`, `OwnFileSystems` and a part of `OwnFolder` remain.
The rest of that table's state can be reached only by such code, or through the settings that `JvmState` looks for.

## How the list was made

A scan of the bytecode listed each static field that is assigned outside its class's initialiser, each static collection in a class that adds to one, and each static thread-local, cache, pool, registry, service loader, calendar or configuration.
It covered Spark 4.1's core, common-utils, unsafe, catalyst, sql-api, sql and hive; Hadoop 3.4.2's client API; Hive 2.3.10's common, exec, metastore, serde, shims and storage API; and Parquet's and ORC's Hadoop layers.
It left out the packages that no task or script runs: servers, web pages, YARN, streaming, and Hive's own planner and engines. The tables group its results, and add the fields of `SparkEnv`.
Most entries were judged from their keys and their use, without an experiment. `TenantsTest` and `OneExecutorTest` try those marked with a dagger (†).

To check a class after an upgrade, run `javap -p -cp 'build/lib/spark/*' CLASS | grep static`.

## In an executor: state that is kept apart

| State | Its own key | What keeps it from another job |
|---|---|---|
| `SparkEnv.conf` and `serializer` | The JVM | `ProgramEnvironment` |
| `SparkEnv.hadoopJobMetadata` † | The RDD's id | `spark.hadoop.cloneConf` leaves it empty |
| `SparkEnv.pythonWorkers`, `PythonRDD.workerBroadcasts` | Interpreter and environment | The environment has the program's own folder |
| The block manager's broadcasts | The broadcast's id | They travel by digest (`AttachedBroadcast`) |
| The block manager's cached blocks, and map outputs | The RDD's or shuffle's id | A program's caches and shuffles are stages, and never blocks |
| `AccumulatorContext` | The accumulator's id | `Unpacker` makes new accumulators for each input |
| Added files, and the working folder of a task and its commands † | The file's name | `OwnFolder` |
| `CodeGenerator.cache` | Class loader and text | Each program has its own loader |
| `SQLConf.sqlConfEntries`, `ConfigEntry.knownConfigs` | The setting's name | `SettingsTurns` |
| `InputFileBlockHolder` | The thread | `EnterFile.reset` before each input |
| `TaskContext`, `SQLConf.existingConf`, `CurrentOrigin`, `JobArtifactSet`, Hadoop's `CallerContext` | The thread | Spark sets them for each task or call |
| `DriverRegistry.wrapperMap` | The class's name | `OwnJdbcDrivers` |
| `JdbcDialects`, `ConnectionProvider` †, the JDK's `DriverManager` † | The JVM | `OwnRegistries` |
| `ValidatorUtil.cache`, of XML schemas † | The file's name | `OwnRegistries` |
| `FileSystem.CACHE` †, its statistics, and the metrics system | Scheme, authority and user | `OwnFileSystems` |
| `FileSystem.SERVICE_FILE_SYSTEMS` †, `CompressionCodecFactory.CODEC_PROVIDERS` † | The JVM | `OwnRegistries` |
| Parquet's `KeyToolkit` †, ORC's `CryptoUtils` † | The access token; the kind of provider | `OwnRegistries` |
| The zone in Hive's `DateWritable` †, `TimestampWritable` †, `NanoTimeUtils` and `DateUtils` | The thread | `OwnRegistries` clears it before each input |
| Hive's `RCFileRecordReader.syncCache` | Path and offset | `hive.exec.rcfile.use.sync.cache` is off |
| The JDK's default time zone †, locale and system properties | The JVM | `OwnStatics` |
| Joda's default zone †, Scala's global threads †, the classes that Avro † and json4s † have found | The JVM; the class's name | `OwnRegistries` |
| Hadoop's current user † and login user †, `KerberosName` †, `SecurityUtil` †, the kinds of token, the JDK's JAAS † and Kerberos † settings | The JVM | `OwnSecurity` |
| `DelegatingSSLSocketFactory` †, and the JDK's trust store †, key store, security providers † and security properties † | The JVM | `OwnSecurity` |
| The JDK's default authenticator †, proxies †, cookies †, response cache, URL handlers † and settings of HTTP connections † | The JVM | `OwnSecurity` |
| `ReflectionUtils.serialFactory` †, `UDTRegistration` †, `WritableName` †, and the registries of `Pickler` † and `Unpickler` † | The JVM; a name | `OwnRegistries` |
| Joda's clock †, Jackson's limits †, ICU's default zone † and locale †, and the default style of Commons Lang's `ToStringBuilder` † | The JVM | `OwnRegistries` |
| Hive's `SessionState`, `MapredContext` † and `IOContextMap` † | The thread; the input's name | `OwnRegistries` |

The Java methods that an SQL job calls get such values of their own too, in executors and in the driver (`JavaCalls`).

## In an executor: state that holds nothing of a job

| State | Why it may be shared |
|---|---|
| Hive's object inspectors † and `TypeInfo`s, Avro's `SchemaToTypeInfo`, `InternalRowComparableWrapper`, `CollationFactory`, `StorageLevel`, the parsers' caches | The key is all that the value is made from, including a SerDe's separators and its text for null |
| `Configuration.CACHE_CLASSES`, the caches of constructors, `WritableComparator`, `WritableFactories`, `SizeEstimator`, `OuterScopes`, `RPC.PROTOCOL_ENGINES` | The key is a class or a class loader |
| `Configuration.defaultResources` and its deprecated keys | They are names, which each program looks up with its own loader |
| Hadoop's, Hive's and ORC's pools of codecs, and all buffers, digests and text encoders of threads | They are reset for each use |
| Hadoop's RPC clients, HDFS's `ClientContext` and `LeaseRenewer`, `NetUtils`, `DNS`, `NativeIO`, `Groups` | They hold connections and names of the one user and machine |
| `CredentialProviderFactory`, `KeyProviderFactory` | They load only Hadoop's own factories, and make a provider from the caller's settings |
| `SparkHadoopUtil`, `HiveConf`'s site file, `ShimLoader`, `Utils`, `ResourceProfile`, logging, shutdown hooks, `SerDeUtil`, `EvaluatePython` | They describe the executor. A task's Hadoop settings come with its stage |
| Parquet's and ORC's memory managers, and `CodecFactory.CODEC_BY_NAME` | They can change a file's row groups or its compression, but no row |

## In an executor: state that was still shared

A second scan listed the public static setters of most other libraries on Spark's class path. Nearly all that are not in the tables tune logging or buffers. The rest, such as the generator of Commons Math's `GeneticAlgorithm`, are shared, and so is any private static field that a task changes by reflection. That was [a bug](bugs/code-changes-a-librarys-static-field-for-other-jobs.md) that no list could end.

## What it costs

An executor changes these classes when it meets its first program or call of a Java method, so a pool that runs only plain SQL jobs pays nothing.
That takes 1.26 s of one thread's CPU (1.20 to 1.35 s in three new JVMs, on a busy host). Half of it is for the logins, the registered names and the working folder.

## Why a program at first had no executor of its own

Only a JVM of its own keeps every static field from other jobs, but a node has the memory for one executor. Two rules were considered, and neither was built:

- Replacing an executor after a job with its own JVM code does nothing for jobs that run at once.
- Letting such a job have the executors alone would run one program at a time, since the jars of S3, JDBC and Iceberg are such code too. Taking turns by stage would restart the executors at each turn, and lose the program's own static fields.

## In a script's reused process

A process serves another job only after an SQL script that has succeeded and has run none of its user's code. `ProcessKind` also demands the same jars and XML files, and the same settings but for those of a session.

| State | What keeps it from the next job |
|---|---|
| The context, the sessions, `SharedState`, temporary views †, variables †, functions † and caches | The context is stopped, and the next job makes its own |
| `FileStatusCache` | Its key has an id that is new for each use |
| `FileSystem.CACHE` | `FileSystem.closeAll` |
| Hive's client and its `SessionState` | `Metastore.disconnect` closes the client, and each context makes both anew |
| System properties | They are set back |
| `SparkHadoopUtil`, `HiveConf`'s site file, `UserGroupInformation`, `InMemoryRelation.ser`, `ObjectStore`, and all service loaders | They follow from what `ProcessKind` compares |
| Whatever a user's code can set | Such a process is not reused |

The second script of `TenantsTest` was seen to fail when the first one's context was not stopped. An earlier form of that test passed even then, because its scripts never shared a process.
