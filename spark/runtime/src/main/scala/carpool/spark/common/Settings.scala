package carpool.spark.common

import java.time.zone.ZoneRulesProvider
import java.util.{HexFormat, TimeZone}

import carpool.link.PoolSecret
import carpool.metadata.spec.SparkSite
import carpool.node.process.Jvm
import carpool.spark.scratch.CheckedCodec

/** Spark's settings, in every process that runs jobs. */
object Settings {

  /** Raise it whenever the same plan could give other bytes: it is part of every fingerprint. */
  private val FormatVersion = 3

  /**
   * Raise it when a fix makes earlier builds' map outputs, kept runs and outputs unfit for reuse. An
   * index's runs outlive builds, so that includes any change to the format of a run, the order of its
   * rows or the partition of a key.
   */
  val DataGeneration = 4

  /**
   * It is part of every fingerprint, but leaves recorded plans valid. It names the Java and its time
   * zone rules, since the functions on text and times follow them.
   */
  val StageGeneration: String = s"generation $DataGeneration on Java ${Runtime.version.feature}, " +
    ZoneRulesProvider.getVersions("UTC").lastKey

  val TimeZoneKey = "spark.sql.session.timeZone"

  /** The system property with the pool's folder on this machine, in a program and in an executor. */
  val PoolDirProperty: String = Jvm.POOL_DIR_PROPERTY

  /** In a program, the number of partitions that the pool chose for it, or 0 if `--conf` did. */
  val DefaultPartitionsKey = "spark.carpool.defaultPartitions"

  /**
   * These shape plans, and so results. None may depend on the pool. Those that are off cannot be
   * turned on by a job, and what they would gain on Carpool was not measured. To turn one on here
   * changes every fingerprint, and the bytes of recorded plans.
   */
  val Sql: Map[String, String] = Map(
    TimeZoneKey -> "UTC",
    // It would merge small partitions and split skewed ones. But it decides by compressed sizes and
    // by which stage ends first, so it must stay off while P1 is promised. See journal/skew.md.
    "spark.sql.adaptive.enabled" -> "false",
    // These two would run equal parts of a query once. Equal stages are found by fingerprint
    // instead, across jobs too, so there is no case for turning them on. See
    // journal/fingerprints.md.
    "spark.sql.exchange.reuse" -> "false",
    "spark.sql.execution.reuseSubquery" -> "false",
    // A broadcast crosses the link once, or without multicast once for every node. A coded shuffle
    // crosses it a quarter time.
    "spark.sql.autoBroadcastJoinThreshold" -> "2m",
    // These two would filter one side of a join by the other's keys, before it is shuffled. That
    // adds subqueries, which would hide shuffles from Carpool and tie a scan to one job. Turn them
    // on only once stages can be planned through those. They have no journal entry of their own:
    // see journal/sharing.md and journal/partition-folders.md for what is done instead.
    "spark.sql.optimizer.runtime.bloomFilter.enabled" -> "false",
    "spark.sql.optimizer.dynamicPartitionPruning.enabled" -> "false",
    // It would spare a shuffle after a union of sides that are partitioned alike. Stages are
    // planned on the rule that a union's partitions follow one another, so turn it on only with a
    // change to that. It has no journal entry of its own: see journal/byte-identical-output.md.
    "spark.sql.unionOutputPartitioning" -> "false",
    "spark.sql.leafNodeDefaultParallelism" -> "8",
    // It would let a query name a file as its table, and so read any file of a node. Never turn it
    // on: load the file, or use a program. See journal/safe-by-default.md.
    "spark.sql.runSQLOnFiles" -> "false"
  )

  /** A job may change these of [[Sql]]. The others would hide shuffles from us. */
  val Free: Set[String] = Set(TimeZoneKey, "spark.sql.autoBroadcastJoinThreshold")

  /** Why a job cannot give one of [[Sql]] that value, or none if it can. */
  def reasonIfFixed(key: String, value: String): Option[String] =
    (Sql -- Free).get(key).filterNot(_.equalsIgnoreCase(value.trim)).map { own =>
      s"Carpool keeps it at $own, so that a job has the same stages and bytes on every run"
    }

  /** All that shapes a job's bytes besides its plan. */
  val Identity: String =
    s"$FormatVersion ${org.apache.spark.SPARK_VERSION} ${Sql.toSeq.sorted.mkString}"

  val Engine: Map[String, String] = Map(
    // For spills, each stage's code, and the rows that an application collects: both ends must agree.
    "spark.io.compression.codec" -> classOf[CheckedCodec].getName,
    // Spark's UI shows tasks and plans, and takes 0.8 s of processor time, 10 MB and 25 threads to
    // start. Nobody needs to turn it on, because a driver starts it at the dashboard's first
    // request. See PrivateUi, and "Spark's UI" in journal/dashboard.md.
    "spark.ui.enabled" -> "false",
    // Spark's progress bar would garble logs and a command's own progress, so there is no case for
    // it. There is no gain to measure. It has no journal entry.
    "spark.ui.showConsoleProgress" -> "false",
    // It gives each session its own modules and Python workers. The jobs of a driver have no use
    // for that, so only a notebook's server turns it on. Its cost was not measured. See
    // journal/bugs/notebook-sessions-share-their-modules.md.
    "spark.sql.artifact.isolation.enabled" -> "false",
    "spark.sql.codegen.cache.maxEntries" -> "1000"
  )

  /** For executors that run the stages of applications. */
  val Applications: Map[String, String] = Map(
    "spark.shuffle.manager" -> "org.apache.spark.carpool.RecordShuffle",
    "spark.python.daemon.module" -> "carpool_daemon"
  )

  val Cluster: Map[String, String] = Applications ++ Map(
    // Executors fetch broadcasts from each other, so a paused one must be given up quickly.
    "spark.shuffle.io.connectionTimeout" -> "4s",
    "spark.shuffle.io.connectionCreationTimeout" -> "4s",
    "spark.shuffle.io.maxRetries" -> "0",
    // It would keep Spark's cleaner from having many requests under way, a gain that was not
    // measured. But one paused executor would then hold up all cleaning. Turn it on only if those
    // requests ever flood a driver. It has no journal entry.
    "spark.cleaner.referenceTracking.blocking" -> "false",
    // Spark adds up the results of a job's tasks, as if it kept them. Ours are read and dropped.
    "spark.driver.maxResultSize" -> "0",
    // A larger result waits in the executor's block store, which may put it on disk unchecked.
    "spark.task.maxDirectResultSize" -> "127m",
    "spark.scheduler.dropTaskInfoAccumulablesOnTaskCompletion.enabled" -> "true",
    // It would let the UI kill a stage. Never turn it on, since the dashboard's token allows only
    // looking: use `carpool cancel`. There is no gain to measure. See journal/dashboard.md.
    "spark.ui.killEnabled" -> "false",
    // It would show an executor's heap in the UI, but stops that process for a full collection,
    // whose length was not measured. Turn it on only in a build for finding a leak. See
    // journal/dashboard.md for the UI.
    "spark.ui.heapHistogramEnabled" -> "false",
    "spark.ui.retainedJobs" -> "200",
    "spark.ui.retainedStages" -> "200",
    // For each of those stages. A wide pod's would otherwise fill the driver's heap.
    "spark.ui.retainedTasks" -> "500"
  )

  /** Left to itself Spark takes any free port, which a firewall between machines would block. */
  def driverAddresses(site: SparkSite): Map[String, String] = Map(
    "spark.driver.host" -> site.address,
    "spark.driver.bindAddress" -> site.address,
    "spark.driver.port" -> site.driverPort.toString,
    "spark.driver.blockManager.port" -> site.driverBlocksPort.toString,
    // Executors inherit this. The next port up is not ours to take.
    "spark.port.maxRetries" -> "0"
  )

  /**
   * The driver must not set this key: its value would replace every executor's own. A program's
   * executor takes any free port, since it passes no broadcast on.
   */
  def executorAddresses(site: SparkSite, isResident: Boolean): Map[String, String] =
    Map("spark.blockManager.port" -> (if (isResident) s"${site.freeExecutorBlocksPort}" else "0"))

  /** TransportGuard lets no connection into a server that lacks these. */
  private val Authentication = Map(
    "spark.authenticate" -> "true",
    "spark.network.crypto.enabled" -> "true",
    "spark.network.crypto.cipher" -> "AES/GCM/NoPadding",
    "spark.network.crypto.authEngineVersion" -> "2",
    // It would admit peers that know only Spark's older handshake. A pool has none, so never turn
    // it on. There is no gain to measure. See journal/unauthenticated-connections.md.
    "spark.network.crypto.saslFallback" -> "false"
  )

  val SecretKey = "spark.authenticate.secret"

  /** Needed before an executor can ask the driver for anything. */
  def security(secret: PoolSecret): Map[String, String] =
    Authentication + (SecretKey -> HexFormat.of().formatHex(secret.derive("spark")))

  val Loopback = "127.0.0.1"

  /**
   * For a Spark with a local master. It too listens on ports, which the host's other users must not
   * be able to use. Spark makes up a secret that stays in the process.
   */
  val Local: Map[String, String] = Authentication ++ Map(
    "spark.driver.host" -> Loopback,
    "spark.driver.bindAddress" -> Loopback,
    // A UI here would be a port that the host's other users could read, so it stays off. The
    // dashboard shows the pool's own. See journal/unauthenticated-connections.md.
    "spark.ui.enabled" -> "false"
  )

  /** A machine's own time zone and language must not reach a job's results. */
  def neutraliseJvm(): Unit = {
    TimeZone.setDefault(TimeZone.getTimeZone("UTC"))
    java.util.Locale.setDefault(java.util.Locale.US)
  }
}
