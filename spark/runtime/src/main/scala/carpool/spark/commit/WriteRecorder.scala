package carpool.spark.commit

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.{JobRecord, ProgramState, Redactor, ScriptProgress, WriteLog}
import carpool.metadata.jobs.WriteLog.Write
import org.apache.hadoop.fs.{FileSystem, Path}

/**
 * Enters a program's writes in its job's record, each before it starts. The pool's own tables are
 * not its concern: the catalog records a change in the transaction that makes it. Thread-safe.
 *
 * @param tryId names this try's staging folders
 * @param redactor hides the job's passwords, which a target's name may hold
 * @param journal changes the record durably, and throws if this try has been deposed
 * @param requireFresh throws if this try was deposed more than a moment ago: see [[TryLease]]
 * @param requireIntactFiles throws if a file is damaged, from which the program may have its target
 * @param allJobs reads the records of all the pool's jobs
 */
final class WriteRecorder(
    tryId: String,
    redactor: Redactor,
    journal: (ProgramState => ProgramState) => ProgramState,
    val requireFresh: () => Unit,
    requireIntactFiles: () => Unit = () => (),
    val allJobs: () => Seq[JobRecord] = () => Nil
) {

  /** Whether this thread is within a recorded write, of which any other write is only a part. */
  private val isWriting = ThreadLocal.withInitial[Boolean](() => false)

  private val revoking = new Object
  private var foldersOfEarlierTries = journal(identity).stagingFolders.asScala.toSeq

  /** Begins the name of each of this try's staging folders. Spark and Hadoop skip such names. */
  val stagingPrefix: String = WriteRecorder.stagingPrefixOf(tryId)

  /** A script sets it, to tell the files of its running statement from those of the others. */
  @volatile var statementMark = ""

  /** Begins the random part of the names of the files that are written now. */
  def fileMark: String = WriteRecorder.markOf(tryId) + statementMark

  /** Whether this thread is within [[record]]. */
  def isWithinAWrite: Boolean = isWriting.get

  /** It asks the journal, because a user may make a running program restartable. */
  def isRestartable: Boolean = state.restartable

  /** Call it before any of the program's own code runs, for that may write unseen. */
  def beginProgram(): Unit = {
    update(_.withBegun(true))
    requireFresh()
  }

  /** Call it in a retry, before the program reads the clock. */
  def recordClock(use: ProgramState.ClockUse): Unit = update(_.withClock(use))

  /** As it is in the journal now. */
  def state: ProgramState = synchronized(journal(identity))

  /** Returns once the change is durable. */
  def recordScript(progress: ScriptProgress => ScriptProgress): Unit =
    update(state => state.withBegun(true).withScript(progress(state.script)))

  /** Records `write` as begun, runs `body`, and confirms the write if that returns. */
  def record[T](write: Write)(body: => T): T = {
    val pending = begin(write)
    val result = asPartOfAWrite(body)
    pending.confirm()
    result
  }

  /** Nothing that `body` writes on this thread gets an entry of its own. */
  def asPartOfAWrite[T](body: => T): T = {
    val before = isWriting.get
    isWriting.set(true)
    try body
    finally isWriting.set(before)
  }

  /**
   * Returns once the write, and the folder in which it will prepare its files, are on record.
   *
   * @param isLoggedAtCommit whether a staged write enters the log only when its commit begins
   */
  def begin(
      write: Write,
      stagingFolder: Option[Path] = None,
      isLoggedAtCommit: Boolean = false
  ): PendingWrite = {
    if (!isWriting.get) requireIntactFiles()
    val withinTarget = Redactor.ofCommand(write.target, java.util.Map.of())
    val shown = new Write(write.operation, redactor.redact(withinTarget.redact(write.target)))
    val pending =
      new PendingWrite(
        Option.unless(isWriting.get)(shown),
        stagingFolder.map(_.toString),
        !isLoggedAtCommit
      )
    pending.begin()
    // This process may have been paused while the journal's answer was on its way.
    requireFresh()
    pending
  }

  /**
   * Makes sure that no earlier try can commit files to this file system. Call it before changing
   * anything there. It waits until then because only the program knows how to reach a file system.
   */
  def revokeEarlierTries(fs: => FileSystem, on: Path): Unit = revoking.synchronized {
    def rootOf(path: Path) = (path.toUri.getScheme, path.toUri.getAuthority)
    val (here, elsewhere) = foldersOfEarlierTries.partition(f => rootOf(new Path(f)) == rootOf(on))
    if (here.nonEmpty) {
      here.foreach(folder => StagingFolder.revoke(fs, new Path(folder)))
      update(changeFolders(_.diff(here)))
      foldersOfEarlierTries = elsewhere
    }
  }

  /** A write that has begun. Call at most one of `confirm` and `withdraw`. */
  final class PendingWrite private[WriteRecorder] (
      write: Option[Write],
      folder: Option[String],
      private var isLogged: Boolean
  ) {

    /** A write that is staged cannot change its target before [[beginCommit]]. */
    private var mayHaveEffect = folder.isEmpty

    private[WriteRecorder] def begin(): Unit =
      change(_.begin(_), _ ++ folder, count = if (mayHaveEffect) 1 else 0)

    /** Throws if this try has been deposed. Linearizable. */
    def beginCommit(): Unit = {
      update { state =>
        state
          .withWrites(write.filterNot(_ => isLogged).foldLeft(_)(_.begin(_)))
          .mapScript(_.plusWrites(if (mayHaveEffect) 0 else write.size))
      }
      isLogged = true
      mayHaveEffect = true
    }

    /** The write has finished, and its staging folder is gone. */
    def confirm(): Unit = change(_.confirm(_), _.diff(folder.toSeq), count = 0)

    /** The write has failed without changing its target, and its staging folder is gone. */
    def withdraw(): Unit =
      change(_.withdraw(_), _.diff(folder.toSeq), count = if (mayHaveEffect) -1 else 0)

    private def change(
        entry: (WriteLog, Write) => WriteLog,
        folders: Seq[String] => Seq[String],
        count: Int
    ) =
      if (write.nonEmpty || folder.nonEmpty) {
        update(changeFolders(folders).andThen { state =>
          state
            .withWrites(write.filter(_ => isLogged).foldLeft(_)(entry))
            .mapScript(_.plusWrites(count * write.size))
        })
      }
  }

  private def changeFolders(change: Seq[String] => Seq[String]): ProgramState => ProgramState =
    state => state.withStagingFolders(change(state.stagingFolders.asScala.toSeq).asJava)

  /** One at a time, or the program's threads would keep repeating each other's transactions. */
  private def update(change: ProgramState => ProgramState): Unit = synchronized(journal(change))
}

object WriteRecorder {

  /**
   * That of the program that this process runs. The reference has none, since it makes no writes.
   * Spark and Hadoop make the classes that need it, so it cannot be passed to them.
   */
  @volatile var current: Option[WriteRecorder] = None

  /** For a writer that is no job's try, such as `carpool get`. It records nothing. */
  def withoutJob(id: String): WriteRecorder =
    new WriteRecorder(id, Redactor.NONE, _(ProgramState.NONE), () => ())

  /** It has the form of a UUID's beginning. */
  def markOf(tryId: String): String = s"${tryId.take(8)}-${tryId.slice(8, 12)}"

  def stagingPrefixOf(tryId: String): String = s".carpool-staging-${tryId.take(16)}-"
}
