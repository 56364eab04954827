package carpool.spark.commit

import java.io.OutputStream
import java.lang.reflect.Method
import java.util.{Collections, WeakHashMap}

import scala.collection.mutable
import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.patch.Interception.Call
import carpool.spark.patch.WritingMethods.Operations
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FSDataOutputStream, FileContext, FileSystem, Path}
import org.apache.spark.carpool.core.RddSaves

/**
 * Records the calls by which a program's own process changes a Hadoop file system, of whatever
 * class and however it was configured. In the reference those calls do nothing.
 */
object HadoopWrites {

  /** Delta Lake's own API commits there outside any command that we record. */
  private val DeltaLog = "/_delta_log/"

  /** The libraries that write a file through Hadoop, and then name it in a service or a database. */
  private val CatalogClients = Seq(
    "io.delta.storage.BaseExternalLogStore",
    "io.delta.storage.commit.",
    "org.apache.hudi.",
    "org.apache.iceberg.",
    "org.apache.paimon."
  )

  private val Self = getClass.getName.stripSuffix("$")
  private val isObserved = ThreadLocal.withInitial[Boolean](() => true)
  private val intercepted = mutable.Set[Class[_]](classOf[FileSystem])

  /** A file counts as written once its stream has been closed. This says how to confirm each. */
  private val openFiles = Collections.synchronizedMap(new WeakHashMap[AnyRef, () => Unit])

  /** This process's own, which is deleted when it ends. */
  private val scratch =
    s"file:${java.nio.file.Path.of(sys.props("java.io.tmpdir")).toAbsolutePath}/"

  /** Call before any file system is made. The JVM must have the agent of [[Interception]]. */
  def install(): Unit = {
    val noteClass = s"$Self.intercept($$0.getClass());"
    Interception.around(BytecodePatch.FileSystemWrites, _.insertAfter(noteClass))(handle)
    Interception.around(BytecodePatch.FileContextWrites)(handle)
    Interception.around(BytecodePatch.StreamClose)(close)
    Interception.change(BytecodePatch.StreamBytes)(_.insertBefore(s"$Self.beforeBytes();"))
    SyncOnClose.onHdfs
    RddSaves.install()
    ProcedureCalls.install()
    UnfinishedSaves.install()
  }

  /** The constructor of `FileSystem` calls this. */
  def intercept(kind: Class[_]): Unit = synchronized {
    if (!intercepted(kind)) {
      intercept(kind.getSuperclass)
      val patch = BytecodePatch.FileSystemSubclassWrites.on(kind)
      if (patch.members.nonEmpty) Interception.around(patch)(handle)
      intercepted += kind
    }
  }

  /** Keeps a try that wakes from a pause from writing on to a file that it had open. */
  def beforeBytes(): Unit = WriteRecorder.current.foreach(_.requireFresh())

  /** For our own calls, and for those that one file system makes to another. */
  def unobserved[T](body: => T): T = {
    val before = isObserved.get
    isObserved.set(false)
    try body
    finally isObserved.set(before)
  }

  private def handle(call: Call): AnyRef =
    if (!isObserved.get) call.proceed()
    else
      unobserved {
        val paths = targetsOf(call)
        if (paths.forall(isPrivate) || isForEventLog) call.proceed()
        else WriteRecorder.current.fold(skip(call.method))(record(_, call, paths))
      }

  private def record(recorder: WriteRecorder, call: Call, paths: Seq[Path]): AnyRef = {
    def fileSystem = call.receiver match {
      case fs: FileSystem => fs
      case _ => paths.head.getFileSystem(new Configuration)
    }
    recorder.revokeEarlierTries(fileSystem, paths.head)
    // Or a later undo would bring back files that this call was meant to take away.
    if (Set("delete", "rename")(call.method.getName)) {
      Try(fileSystem).foreach(
        UnfinishedSaves.settle(_, paths, recorder.stagingPrefix, looksBelow = false)
      )
    }
    if (recorder.isWithinAWrite || paths.last.toString.contains(DeltaLog)) {
      for (saves <- LocalSaves.current if Operations(call.method.getName) == Operations("create")) {
        LocalSync
          .fileOf(fileSystem, paths.last)
          .foreach(saves.checkCommitFile(_, recorder.stagingPrefix))
      }
    }
    val target = paths.mkString(" to ")
    val pending = recorder.begin(new Write(Operations(call.method.getName), target))
    val result = call.proceed()
    def confirm(): Unit = {
      LocalSync.fileOf(fileSystem, paths.last).foreach(LocalSync.tree)
      for (path <- paths if !path.isRoot) {
        LocalSync.fileOf(fileSystem, path.getParent).foreach(LocalSync.upwards)
      }
      pending.confirm()
    }
    if (result.isInstanceOf[FSDataOutputStream]) openFiles.put(result, () => confirm())
    else if (result == java.lang.Boolean.FALSE) pending.confirm() // It has changed nothing.
    else confirm()
    result
  }

  private def close(call: Call): AnyRef = {
    val pending = Option(openFiles.remove(call.receiver))
    if (pending.nonEmpty) beforeBytes()
    call.proceed()
    pending.foreach(confirm => confirm())
    null
  }

  /** What the method would return if it had succeeded. */
  private def skip(method: Method): AnyRef =
    if (method.getReturnType == classOf[Boolean]) java.lang.Boolean.TRUE
    else if (method.getReturnType == Void.TYPE) null
    else if (isForACatalog) {
      throw new UserError(
        "the program commits to a table through its library's own API. A reference or a replay " +
          "stops there, since it writes no files, and the table's catalog might name them all the same"
      )
    } else new FSDataOutputStream(OutputStream.nullOutputStream, null)

  private def isForACatalog: Boolean = StackWalker.getInstance.walk(
    _.anyMatch(frame => CatalogClients.exists(frame.getClassName.startsWith))
  )

  private def targetsOf(call: Call): Seq[Path] = {
    val named = call.arguments.collect { case path: Path => path }
    val changed = if (call.method.getName == "rename") named else named.takeRight(1)
    call.receiver match {
      case fs: FileSystem => changed.map(_.makeQualified(fs.getUri, fs.getWorkingDirectory))
      case context => changed.map(context.asInstanceOf[FileContext].makeQualified)
    }
  }

  private[spark] def isPrivate(path: Path): Boolean = path.toString.startsWith(scratch) ||
    WriteRecorder.current.exists(recorder => path.toString.contains(recorder.stagingPrefix))

  /** With `spark.eventLog.enabled`, Spark keeps a file of its own for each try. */
  private def isForEventLog: Boolean = StackWalker.getInstance.walk(
    _.anyMatch(_.getClassName.startsWith("org.apache.spark.deploy.history."))
  )
}
