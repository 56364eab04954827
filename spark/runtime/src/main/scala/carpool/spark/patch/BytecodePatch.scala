package carpool.spark.patch

import java.lang.reflect.{Executable, Method, Modifier}

import scala.collection.mutable

import javassist.expr.{ExprEditor, FieldAccess, MethodCall}
import javassist.{CtBehavior, CtClass}
import org.apache.spark.sql.catalyst.catalog.ExternalCatalog

/**
 * Methods of one class that [[Interception]] changes. All patches are listed in the companion.
 *
 * @param reason what would go wrong without the patch
 * @param isStatic whether it changes static methods, and not those of instances
 * @param loaded the class, if it is not on Spark's own class path
 * @param fields if there are any, it changes all that use them in the class, and has no `members`
 * @param callee the same for all that call a method of this name
 */
final class BytecodePatch private (
    val className: String,
    val reason: String,
    isPatched: Method => Boolean,
    withConstructors: Boolean,
    isStatic: Boolean,
    loaded: Option[Class[_]] = None,
    val fields: Seq[String] = Nil,
    callee: Option[String] = None
) {
  def owner: Class[_] = loaded.getOrElse(Class.forName(className, false, getClass.getClassLoader))

  /** The methods and constructors that are changed. */
  def members: Seq[Executable] = {
    val methods =
      owner.getDeclaredMethods.filter(it =>
        Modifier.isStatic(it.getModifiers) == isStatic && isPatched(it)
      )
    methods.toSeq ++ (if (withConstructors) owner.getDeclaredConstructors.toSeq else Nil)
  }

  /** The code that is changed. */
  def codeIn(code: CtClass): Seq[CtBehavior] =
    if (fields.isEmpty && callee.isEmpty) members.map(Interception.codeOf(_, code))
    else (code.getDeclaredMethods.toSeq ++ code.getDeclaredConstructors).filter(isAUser)

  private def isAUser(member: CtBehavior): Boolean = {
    var isUsed = false
    member.instrument(new ExprEditor {
      override def edit(use: FieldAccess): Unit = isUsed |= fields.contains(use.getFieldName)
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
      isStatic,
      Some(kind),
      fields,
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
  private val Security = "org.apache.hadoop.security"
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

  val FileSystemCache: BytecodePatch = patch(
    "org.apache.hadoop.fs.FileSystem$Cache",
    "get",
    "getUnique",
    "closeAll"
  )(
    "A task would reach a file system with the address and the credentials of an earlier program, " +
      "and would close those of other programs along with its own."
  )

  val StorageStatistics: BytecodePatch =
    patch("org.apache.hadoop.fs.GlobalStorageStatistics", "put")(
      "A program's S3 file system would get the counters of another's classes, and fail to cast them."
    )

  val JdbcDrivers: BytecodePatch =
    patch(s"$Sql.execution.datasources.jdbc.DriverRegistry$$", "get")(
      "A task would connect with an earlier program's version of its JDBC driver."
    )

  val JdbcDialects: BytecodePatch =
    patch(s"$Sql.jdbc.JdbcDialects$$", "get", "registerDialect", "unregisterDialect")(
      "A task would read or write a database with the dialect that another program has registered."
    )

  val JdbcConnectionProviders: BytecodePatch =
    patch(s"$Sql.execution.datasources.jdbc.connection.ConnectionProviderBase", "providers")(
      "A task would connect to a database through the provider in an earlier program's jar."
    )

  val FileSystemServices: BytecodePatch =
    patchStatic("org.apache.hadoop.fs.FileSystem", "getFileSystemClass")(
      "A task would find the file systems that the executor's first program offers, and not its own."
    )

  val CodecServices: BytecodePatch =
    patchStatic("org.apache.hadoop.io.compress.CompressionCodecFactory", "getCodecClasses")(
      "A task would decompress a file with an earlier program's codec, or not at all."
    )

  val XmlSchemas: BytecodePatch = patch(s"$Sql.catalyst.xml.ValidatorUtil$$", "cache")(
    "A task would check its rows against an earlier program's XSD file of the same name."
  )

  val OrcKeyProviders: BytecodePatch =
    patchStatic("org.apache.orc.impl.CryptoUtils", "getKeyProvider")(
      "A task would encrypt or decrypt columns with an earlier program's keys."
    )

  val ParquetKeys: BytecodePatch = patch(
    "org.apache.parquet.crypto.keytools.TwoLevelCacheWithExpiration",
    "getOrCreateInternalCache"
  )(OrcKeyProviders.reason)

  val RegisteredJdbcDrivers: BytecodePatch =
    patchWhere("java.sql.DriverManager", isStatic = true)(!_.isSynthetic)(
      "The JDK would keep each program's JDBC drivers, and so all its classes, for ever."
    )

  val ScalaThreads: BytecodePatch = patch("scala.concurrent.ExecutionContext$", "global")(
    "A Future would run on a thread that has another program's class loader, and so its resources."
  )

  val ParallelCollections: BytecodePatch =
    patch("scala.collection.parallel.package$", "defaultTaskSupport")(ScalaThreads.reason)

  val AvroClasses: BytecodePatch = patch("org.apache.avro.specific.SpecificData", "getClass")(
    "A record would be read into an earlier program's class of the same name."
  )

  val Json4sClasses: BytecodePatch =
    patch("org.json4s.reflect.ScalaSigReader$", "resolveClass")(AvroClasses.reason)

  val Json4sTypes: BytecodePatch =
    patch("org.json4s.reflect.Reflector$", "scalaTypeOf")(AvroClasses.reason)

  val JodaZone: BytecodePatch =
    patchStatic("org.joda.time.DateTimeZone", "getDefault", "setDefault")(
      "Joda-Time would keep the default time zone of the first program that used it."
    )

  val DefaultTimeZone: BytecodePatch =
    patchStatic("java.util.TimeZone", "getDefaultRef", "setDefault", "setDefaultZone")(
      "One program's default time zone would shift the timestamps of other jobs."
    )

  val DefaultLocale: BytecodePatch = patchStatic("java.util.Locale", "getDefault", "setDefault")(
    "One program's default locale would change how other jobs format numbers and compare text."
  )

  val SystemProperties: BytecodePatch =
    patchWhere("java.lang.System", isStatic = true)(_.getName.matches("(get|set|clear)Propert.*"))(
      "The system properties that one program sets, which may be credentials, would reach other jobs."
    )

  val TaskFiles: BytecodePatch = patch("org.apache.spark.SparkFiles$", "get", "getRootDirectory")(
    "A task and its TRANSFORM would look for the program's files in the folder of the shared executor."
  )

  val CommandFolder: BytecodePatch = patch("java.lang.ProcessBuilder", "start")(
    "A task's command, such as that of pipe, would not start among the program's files."
  )

  /** The field that holds the file system has another name in later JDKs. */
  val RelativeFiles: BytecodePatch = patchUsers("java.io.File", "fs", "FS")(
    "A relative path in a task would miss the program's files, and find those that other jobs wrote."
  )

  val RelativePaths: BytecodePatch = patchWhere("sun.nio.fs.UnixPath") { method =>
    Set("getByteArrayForSysCalls", "toAbsolutePath", "register")(method.getName) && !method.isBridge
  }(RelativeFiles.reason)

  val ScalaPipelines: BytecodePatch =
    patch("scala.sys.process.ProcessImpl$Spawn$$anon$1", Constructor)(
      "Scala starts the parts of a pipeline from threads of its own, which would belong to no program."
    )

  val ShutdownHooks: BytecodePatch =
    patchStatic("java.lang.ApplicationShutdownHooks", "add", "remove")(
      "A client that a task's shutdown hook flushes would keep its rows until the executor ended."
    )

  val TimerTasks: BytecodePatch = patch("java.util.Timer", "sched")(
    "A timer that a task has started would go on after its job, and could write over later results."
  )

  val ScheduledTasks: BytecodePatch =
    patchWhere("java.util.concurrent.ScheduledThreadPoolExecutor")(
      _.getName.startsWith("schedule")
    )(TimerTasks.reason)

  val StartedCommands: BytecodePatch = patchStatic("java.lang.ProcessImpl", "start")(
    "A command that a task has started would go on after its job."
  )

  val ChildProcesses: BytecodePatch =
    patch("java.lang.ProcessHandleImpl", "children", "descendants")(
      "A program that ends all its commands would end those of other jobs and of the executor."
    )

  val FileStreams: Seq[BytecodePatch] =
    Seq("FileInputStream", "FileOutputStream", "RandomAccessFile")
      .map(name => patch(s"java.io.$name", "open")(RelativeFiles.reason))

  val UserTypes: BytecodePatch = patchUsers(s"$Sql.types.UDTRegistration$$", "udtMap")(
    "A task would find the class that another program has registered under the same name."
  )

  val NamedClasses: Seq[BytecodePatch] = Seq(
    patchUsers("org.apache.hadoop.io.WritableName", "NAME_TO_CLASS", "CLASS_TO_NAME") _,
    patchUsers("net.razorvine.pickle.Pickler", "customPicklers", "customDeconstructors") _,
    patchUsers("net.razorvine.pickle.Unpickler", "objectConstructors") _
  ).map(_(UserTypes.reason))

  val LibraryDefaults: Seq[BytecodePatch] = Seq(
    patchUsers("org.joda.time.DateTimeUtils", "cMillisProvider") _,
    patchUsers("org.apache.commons.lang3.builder.ToStringBuilder", "defaultStyle") _,
    patchUsers("org.apache.commons.lang.builder.ToStringBuilder", "defaultStyle") _,
    patchUsers("com.fasterxml.jackson.core.StreamReadConstraints", "DEFAULT") _,
    patchUsers("com.fasterxml.jackson.core.StreamWriteConstraints", "DEFAULT") _
  ).map(
    _("A task would get the clock, the style of text or the limits that another program has set.")
  )

  val IcuLocale: BytecodePatch = patchUsers(
    "com.ibm.icu.util.ULocale",
    "defaultULocale",
    "defaultCategoryLocales",
    "defaultCategoryULocales"
  )("ICU would use the locale or the calendar that another program has set.")

  val IcuZone: BytecodePatch = patchUsers("com.ibm.icu.util.TimeZone", "defaultZone", "TZ_IMPL")(
    "ICU would keep the time zone of the first program that used it."
  )

  val JavaCalls: BytecodePatch =
    patch(s"$Sql.catalyst.expressions.CallMethodViaReflection", "evalInternal")(
      "A setter that an SQL job calls would change the executor or the driver for all jobs."
    )

  val HadoopSerializations: BytecodePatch =
    patchUsers("org.apache.hadoop.util.ReflectionUtils", "serialFactory")(
      "A record would be copied with an earlier program's io.serializations."
    )

  val HiveInputContexts: BytecodePatch =
    patchUsers("org.apache.hadoop.hive.ql.io.IOContextMap", "globalMap", "attemptMap")(
      "A Hive function would be told of the file that another program was reading."
    )

  val CurrentUser: BytecodePatch = patchStatic("javax.security.auth.Subject", "getSubject")(
    "The tokens and keys that a task adds to Hadoop's current user would reach other jobs."
  )

  val SecurityState: Seq[BytecodePatch] = Seq(
    patchUsers(s"$Security.UserGroupInformation", "loginUserRef", "conf", "authenticationMethod") _,
    patchUsers(
      s"$Security.authentication.util.KerberosName",
      "rules",
      "ruleMechanism",
      "defaultRealm"
    ) _,
    patchUsers(
      s"$Security.SecurityUtil",
      "useIpForTokenService",
      "hostResolver",
      "domainNameResolver",
      "securityInfoProviders"
    ) _,
    patchUsers(s"$Security.token.Token", "tokenKindMap", "renewers") _,
    patchUsers(s"$Security.ssl.DelegatingSSLSocketFactory", "instance") _,
    patchUsers("javax.security.auth.login.Configuration", "configuration") _,
    patchUsers("sun.security.krb5.Config", "singleton") _,
    patchUsers("java.security.Security", "props") _,
    patchUsers("sun.security.jca.Providers", "providerList") _,
    patchUsers("javax.net.ssl.SSLContext", "defaultContext") _,
    patchUsers(
      "sun.security.ssl.SSLContextImpl$DefaultSSLContext",
      "reservedException",
      "keyManagers",
      "trustManagers"
    ) _,
    patchUsers("sun.security.ssl.TrustStoreManager", "tam") _,
    patchUsers(
      "javax.net.ssl.HttpsURLConnection",
      "defaultSSLSocketFactory",
      "defaultHostnameVerifier"
    ) _,
    patchUsers("java.net.HttpURLConnection", "followRedirects") _,
    patchUsers("java.net.Authenticator", "theAuthenticator") _,
    patchUsers("java.net.ProxySelector", "theProxySelector") _,
    patchUsers("java.net.CookieHandler", "cookieHandler") _,
    patchUsers("java.net.ResponseCache", "theResponseCache") _,
    patchUsers("java.net.URL", "factory", "handlers") _
  ).map(
    _(
      "A task would log in or connect with another program's credentials, certificates or handlers."
    )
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

  private def patchStatic(className: String, names: String*)(reason: String) =
    patchWhere(className, isStatic = true)(it => names.contains(it.getName))(reason)

  private def patchUsers(className: String, fields: String*)(reason: String) =
    listed.addOne(new BytecodePatch(className, reason, _ => false, false, false, None, fields)).last

  private def patchCallers(className: String, callee: String)(reason: String) =
    listed
      .addOne(new BytecodePatch(className, reason, _ => false, false, false, callee = Some(callee)))
      .last

  private def patchWhere(
      className: String,
      withConstructors: Boolean = false,
      isStatic: Boolean = false
  )(
      isPatched: Method => Boolean
  )(reason: String) =
    listed.addOne(new BytecodePatch(className, reason, isPatched, withConstructors, isStatic)).last
}
