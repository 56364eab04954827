package carpool.spark.patch

import java.lang.reflect.{Executable, Method, Modifier}

import scala.collection.mutable

import javassist.expr.{ExprEditor, MethodCall}
import javassist.{CtBehavior, CtClass}
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog

/**
 * Methods of one class that [[Interception]] changes. All patches are listed in the companion.
 *
 * @param reason what would go wrong without the patch
 * @param loaded the class, if it is not on Spark's own class path
 * @param callee if present, it changes all that call a method of this name, and has no `members`
 */
final class BytecodePatch private (
    val className: String,
    val reason: String,
    isPatched: Method => Boolean,
    withConstructors: Boolean,
    loaded: Option[Class[_]] = None,
    callee: Option[String] = None
) {
  def owner: Class[_] = loaded.getOrElse(Class.forName(className, false, getClass.getClassLoader))

  /** The methods and constructors that are changed. */
  def members: Seq[Executable] = {
    val methods =
      owner.getDeclaredMethods.filter(it => !Modifier.isStatic(it.getModifiers) && isPatched(it))
    methods.toSeq ++ (if (withConstructors) owner.getDeclaredConstructors.toSeq else Nil)
  }

  /** The code that is changed. */
  def codeIn(code: CtClass): Seq[CtBehavior] =
    if (callee.isEmpty) members.map(Interception.codeOf(_, code))
    else (code.getDeclaredMethods.toSeq ++ code.getDeclaredConstructors).filter(isAUser)

  private def isAUser(member: CtBehavior): Boolean = {
    var isUsed = false
    member.instrument(new ExprEditor {
      override def edit(call: MethodCall): Unit = isUsed |= callee.contains(call.getMethodName)
    })
    isUsed
  }

  /** The same patch for a class that a program has loaded. */
  def on(kind: Class[_]): BytecodePatch =
    new BytecodePatch(
      kind.getName,
      reason,
      isPatched,
      withConstructors,
      Some(kind),
      callee
    )
}

/**
 * Every place where Carpool changes the bytecode of Spark, its libraries, Delta Lake or the JDK, because
 * they have no hook for what a hosted program needs. The changes are made in memory, and no jar is
 * altered. The code that scans, shuffles and writes rows may not use them.
 *
 * `BytecodePatchTest` fails if a patched method of Spark or Hadoop changes.
 */
object BytecodePatch {
  private val listed = mutable.Buffer.empty[BytecodePatch]
  private val Sql = "org.apache.spark.sql"
  private val Constructor = "<init>"

  def all: Seq[BytecodePatch] = listed.toSeq

  // In a program's own process: tables and catalogs.

  val DefaultCatalog: BytecodePatch = patch(s"$Sql.internal.SQLConf$$", "getFallbackConf")(
    "A thread with no active session would look for tables in Spark's catalog, and not in the pool's."
  )

  val CurrentCatalog: BytecodePatch =
    patch(s"$Sql.connector.catalog.CatalogManager", "setCurrentCatalog")(
      "After USE spark_catalog, short names would no longer find the pool's tables."
    )

  val TableWriter: BytecodePatch = patchWhere(s"$Sql.classic.DataFrameWriter") { method =>
    Set("saveAsTableCommand", "insertIntoCommand")(method.getName) &&
    method.getParameterTypes.toSeq == Seq(classOf[String])
  }("A writer chooses its catalog before any rule sees the name, and its plan loses the save mode.")

  val MetastoreCatalog: BytecodePatch =
    patchWhere(s"$Sql.catalyst.catalog.ExternalCatalogWithListener") { method =>
      classOf[ExternalCatalog].getMethods.exists(_.getName == method.getName) &&
      !method.getName.contains('$')
    }("DDL on a Hive metastore would not count as a write, and a rerun would repeat it unasked.")

  val MetastoreFirstCall: BytecodePatch = patch(s"$Sql.internal.SharedState", "externalCatalog")(
    "If the metastore is down, the error would only say that Hive's client cannot be instantiated."
  )

  val ListColumns: BytecodePatch = patch(s"$Sql.classic.Catalog", "schemaToColumns")(
    "listColumns would show CHAR and VARCHAR where it shows a string for Spark's own tables."
  )

  val DatasetInputFiles: BytecodePatch = patch(s"$Sql.classic.Dataset", "inputFiles")(
    "inputFiles would find no files, because the optimised plan has tables in their place."
  )

  val StreamCheckpoint: BytecodePatch =
    patch(s"$Sql.execution.streaming.runtime.ResolveWriteToStream$$", "resolveCheckpointLocation")(
      "With Hive's catalog no rule of ours runs before a stream has made its checkpoint."
    )

  // In a program's own process: caches and actions.

  val CacheIsLoaded: BytecodePatch =
    patch(s"$Sql.execution.columnar.CachedRDDBuilder", "isCachedColumnBuffersLoaded")(
      "Cached rows are in the pool's stages, so Spark would take every cache for empty and plan it again."
    )

  val CacheStatistics: BytecodePatch =
    patch(s"$Sql.execution.columnar.InMemoryRelation", "computeStats")(
      "Spark would take the size of a loaded cache from its buffers, which are empty."
    )

  val CachePlanning: BytecodePatch = patchWhere(s"$Sql.execution.columnar.InMemoryRelation$$") {
    method =>
      method.getName == "apply" && method.getParameterTypes.exists(
        _.getSimpleName == "QueryExecution"
      )
  }("The planner could not tell a query that fills a cache from one that an action runs.")

  val LocalIterator: BytecodePatch = patch("org.apache.spark.rdd.RDD", "toLocalIterator")(
    "The actions of one iterator could not be told from others, and might read two versions of a file."
  )

  val PythonLocalIterator: BytecodePatch =
    patch("org.apache.spark.api.python.PythonRDD$", "toLocalIteratorAndServe")(LocalIterator.reason)

  val PythonCall: BytecodePatch = patch("py4j.reflection.MethodInvoker", "invoke")(
    "Nothing would show what a PySpark script has changed in its JVM, so each would need a new one."
  )

  // In a program's own process, if it writes an event log.

  val EventLogLine: BytecodePatch =
    patch("org.apache.spark.deploy.history.EventLogFileWriter", "writeLine")(
      "The job's passwords would be in the log wherever a plan, an error or a setting has them."
    )

  val PlanGraph: BytecodePatch = patch(s"$Sql.execution.SparkPlanInfo$$", "fromSparkPlan")(
    "The History Server would draw each query as the one operator that hands it to the pool."
  )

  // In a program's own process: added files.

  val FetchAddedFile: BytecodePatch = patch("org.apache.spark.util.Utils$", "fetchFile", "unpack")(
    "An added file that was changed or damaged on the driver's disk would reach the tasks unnoticed."
  )

  val LocalTaskFiles: BytecodePatch =
    patch("org.apache.spark.executor.Executor", "updateDependencies")(
      "Tasks in the program's own process would copy the added files into its folder once more."
    )

  // In a program's own process: writes.

  val FileSystemWrites: BytecodePatch =
    patchWhere("org.apache.hadoop.fs.FileSystem", withConstructors = true)(
      WritingMethods.contains(_)
    )(
      "A write would go unrecorded, so that a restart, a deposed try or the reference could repeat it."
    )

  /** Each class of file system gets this when its first instance is made. The test checks this one. */
  val FileSystemSubclassWrites: BytecodePatch =
    patchWhere("org.apache.hadoop.fs.RawLocalFileSystem")(WritingMethods.contains(_))(
      FileSystemWrites.reason
    )

  val FileContextWrites: BytecodePatch =
    patchWhere("org.apache.hadoop.fs.FileContext")(WritingMethods.contains(_))(
      FileSystemWrites.reason
    )

  val StreamClose: BytecodePatch = patch("org.apache.hadoop.fs.FSDataOutputStream", "close")(
    "Nothing would show when a file is complete, so it could be neither synced nor confirmed."
  )

  val StreamBytes: BytecodePatch =
    patch("org.apache.hadoop.fs.FSDataOutputStream$PositionCache", "write")(
      "A deposed try that wakes from a pause could write on to a file that it had open."
    )

  val RddSave: BytecodePatch = patch("org.apache.spark.internal.io.SparkHadoopWriter$", "write")(
    "The save of an RDD would go unrecorded, and would not be all or nothing."
  )

  val ProcedureCall: BytecodePatch =
    patchWhere(s"$Sql.catalyst.analysis.InvokeProcedures")(_.getName.endsWith("$$invoke"))(
      "A CALL would go unrecorded, and the reference would run it with half of its writes left out."
    )

  val DataSourcePaths: BytecodePatch =
    patch(s"$Sql.execution.datasources.DataSource$$", "checkAndGlobPathIfNecessary")(
      "A reader could list a folder in which a save has made only some of its renames."
    )

  val FileIndexListing: BytecodePatch =
    patch(s"$Sql.execution.datasources.InMemoryFileIndex$$", "bulkListLeafFiles")(
      DataSourcePaths.reason
    )

  val RepairTable: BytecodePatch = patch(s"$Sql.execution.command.RepairTableCommand", "run")(
    "MSCK REPAIR would drop the partitions that a half-done save has moved aside."
  )

  val OldInputListing: BytecodePatch =
    patch("org.apache.hadoop.mapred.FileInputFormat", "listStatus")(DataSourcePaths.reason)

  val NewInputListing: BytecodePatch =
    patch("org.apache.hadoop.mapreduce.lib.input.FileInputFormat", "listStatus")(
      DataSourcePaths.reason
    )

  val LibrarySort: BytecodePatch = patch(s"$Sql.execution.SortExec", "doExecute")(
    "A sort that a library adds after planning would reorder equal rows once it had spilled."
  )

  val DeltaOptimizedWrite: BytecodePatch =
    patch(s"$Sql.delta.perf.DeltaOptimizedWriterExec", "doExecute")(
      "Delta Lake would read a shuffle from Spark's block managers, which do not have it."
    )

  // In a script's own process: the clock.

  val OptimiserClock: BytecodePatch = patchWhere(s"$Sql.catalyst.optimizer.ComputeCurrentTime$$") {
    method => method.getName == "apply" && !method.isBridge
  }("A script's retry would see a later time than its first attempt, and compute other rows.")

  val SqlClock: Seq[BytecodePatch] =
    Seq(
      "expressions.CurrentTimestampLike",
      "expressions.CurrentTime",
      "expressions.LocalTimestamp",
      "util.DateTimeUtils$"
    ).map(name => patchCallers(s"$Sql.catalyst.$name", "now")(OptimiserClock.reason))

  val ExpressionIds: BytecodePatch = patch(s"$Sql.catalyst.expressions.NamedExpression$$", "jvmId")(
    "Programs that take turns in a JVM each count their expressions from zero, and must not share an id."
  )

  val DeltaMergeClock: BytecodePatch =
    patchCallers(s"$Sql.delta.PreprocessTableMerge", "now")(OptimiserClock.reason)

  // Wherever a program's tasks may run, which includes the executors.

  val EnumHashCode: BytecodePatch = patch("java.lang.Enum", "hashCode")(
    "A key that holds an enum constant would go to another partition in each JVM."
  )

  val ProgramsSparkEnv: BytecodePatch = patch("org.apache.spark.SparkEnv", "conf", "serializer")(
    "The programs that share an executor would get its settings and serializer, and not their own."
  )

  val PoolsBroadcasts: BytecodePatch =
    patch("org.apache.spark.broadcast.TorrentBroadcast", "readBroadcastBlock")(
      "A broadcast that the pool's driver wrote would be read with a program's serializer."
    )

  val PlainDeserialisation: BytecodePatch = patchWhere("org.apache.spark.util.SparkSerDeUtils") {
    method => method.getName == "deserialize" && method.getParameterCount == 1
  }("MLlib's aggregates would look for their buffers' classes only among Spark's own jars.")

  val FileSystemCache: BytecodePatch = patch(
    "org.apache.hadoop.fs.FileSystem$Cache",
    "get",
    "getUnique"
  )(
    "A task would reach a file system with the address and the credentials of an earlier program."
  )

  val TaskFiles: BytecodePatch = patch("org.apache.spark.SparkFiles$", "get", "getRootDirectory")(
    "A task and its TRANSFORM would look for the program's files in the folder of the shared executor."
  )

  val PipeFolder: BytecodePatch = patch("org.apache.spark.rdd.PipedRDD", "compute")(
    "The command of pipe would not start among the program's files."
  )
  val TransformVariables: BytecodePatch =
    patch(s"$Sql.execution.BaseScriptTransformationExec", "initProc")(
      "The command of TRANSFORM would not have the program's spark.executorEnv."
    )
  val JavaCalls: BytecodePatch =
    patch(s"$Sql.catalyst.expressions.CallMethodViaReflection", "evalInternal")(
      "A setter that an SQL job calls would change the driver for all jobs."
    )

  val TimeOfDay: BytecodePatch =
    patch(s"$Sql.catalyst.util.SparkDateTimeUtils", "stringToTimestamp")(
      "Nothing would show whether parsed timestamps hold today's date, so no rerun could reuse them."
    )

  val HdfsSync: BytecodePatch = patch("org.apache.hadoop.hdfs.DFSOutputStream", Constructor)(
    "A file could be lost in a power cut after its save was confirmed."
  )

  val LocalFileSync: BytecodePatch =
    patch("org.apache.hadoop.fs.RawLocalFileSystem$LocalFSFileOutputStream", Constructor, "close")(
      HdfsSync.reason
    )

  val LocalRenameSync: BytecodePatch =
    patch("org.apache.hadoop.fs.RawLocalFileSystem", "rename")(HdfsSync.reason)

  private def patch(className: String, names: String*)(reason: String) =
    patchWhere(className, names.contains(Constructor))(it => names.contains(it.getName))(reason)

  private def patchCallers(className: String, callee: String)(reason: String) =
    listed
      .addOne(new BytecodePatch(className, reason, _ => false, false, callee = Some(callee)))
      .last

  private def patchWhere(className: String, withConstructors: Boolean = false)(
      isPatched: Method => Boolean
  )(reason: String) =
    listed.addOne(new BytecodePatch(className, reason, isPatched, withConstructors)).last
}
