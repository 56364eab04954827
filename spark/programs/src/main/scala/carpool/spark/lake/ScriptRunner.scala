package carpool.spark.lake

import java.time.Instant

import scala.util.control.NonFatal

import carpool.metadata.common.UserError
import carpool.metadata.jobs.ScriptProgress
import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.commit.WriteRecorder
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.sql.classic.SparkSession

/**
 * Runs the statements of an SQL script in order, and prints the rows of its queries, as
 * `spark-sql -f` does. It records its progress around each statement that may write, and goes on
 * from where an earlier try stopped. See journal/resuming-scripts.md.
 *
 * @param tell adds a note to the job's report
 * @param firstAttempt in a retry, the time with which the script starts from its first statement
 * @param real present if it has the real time in place of that one
 * @param began when the run's first attempt came to the script
 */
final class ScriptRunner(
    script: Script,
    job: String,
    recorder: WriteRecorder,
    print: String => Unit,
    tell: String => Unit,
    firstAttempt: Option[Instant] = None,
    real: Option[RealTime] = None,
    began: Option[Instant] = None
) {
  import ScriptRunner._

  /** Those of the finished statements. None once they are too large for the journal. */
  private var memos = Option(Vector.empty[Memo])

  private var hasUsersCode = false

  /** Such code may have left anything in this JVM. */
  def mayHaveRunUsersCode: Boolean = hasUsersCode

  def run(session: SparkSession): Unit = {
    val found = recorder.state
    hasUsersCode = script.callsJava || found.script != null
    val fromTheStart = ScriptClock.fromTheStart(
      firstAttempt,
      began.filter(_ => firstAttempt.nonEmpty || found.script != null)
    )
    def sessionWith(spark: SparkSession, clock: ScriptClock) =
      new ScriptSession(script, spark, print, clock.withReal(real))
    Option(found.script).filterNot(_ => found.writes.isEmpty) match {
      case None => runFrom(0, sessionWith(session, fromTheStart))
      case Some(progress) =>
        val clock = ScriptClock
          .recordedIn(Memo.decode(progress.memos))
          .getOrElse(fromTheStart)
        val first = sessionWith(session, clock)
        val toResuming = objectionTo(progress, first)
        // This comes after the session is rebuilt, whose settings may be needed to reach the files.
        InterruptedWrite
          .in(Memo.decode(progress.memos), session)
          .foreach(_.settle(recorder, progress.confirmed))
        toResuming.orElse(objectionToNext(progress, session)) match {
          case None => resume(progress, first)
          case Some(objection) if found.restartable =>
            tell(
              s"it started from its first statement, as it is restartable, since ${objection.reason}"
            )
            session.sharedState.globalTempViewManager.clear()
            recorder.recordScript(_ => null)
            runFrom(0, sessionWith(session.newSession(), fromTheStart))
          case Some(Objection(reason, advice)) =>
            val effect = Script.effectOf(progress.confirmed)
            throw new UserError(s"${script.file} cannot be resumed, since $reason\n$effect$advice")
        }
    }
  }

  private def resume(progress: ScriptProgress, session: ScriptSession): Unit = {
    val earlier = Memo.decode(progress.memos)
    earlier.filter(_.kind == Memo.Printed).flatMap(_.values).foreach(print)
    memos = Some(earlier.filterNot(it => Memo.NotOfFinished(it.kind)).toVector)
    tell(s"it was resumed after statement ${progress.confirmed} of ${script.size}")
    // An interrupted statement's writes stay on record until it has been repeated to its end.
    runFrom(progress.confirmed, session, isFirstOnRecord = progress.laterWrites > 0)
  }

  private def runFrom(
      first: Int,
      session: ScriptSession,
      isFirstOnRecord: Boolean = false
  ): Unit = {
    def mayWrite(index: Int) = StatementKinds.mayWrite(script.parsed(index))
    for (index <- first until script.size) {
      // If the process is killed, its log says how far it had come.
      System.err.println(s"running ${script.placeOf(index)}")
      val isOnRecord = if (index == first) isFirstOnRecord else mayWrite(index - 1)
      if (mayWrite(index) && !isOnRecord) confirm(index, session.clock)
      script.reportingFailure(index, finished = index)(runStatement(index, session))
      if (mayWrite(index)) confirm(index + 1, session.clock)
    }
  }

  private def runStatement(index: Int, session: ScriptSession): Unit = {
    val unseen = Option.when(StatementKinds.writesUnseen(script.parsed(index))) {
      recorder.begin(new Write("run statement", s"${index + 1}"))
    }
    val memo = advising(InterruptedWrite.marking(recorder)(session.run(index)))
    unseen.foreach(_.confirm())
    hasUsersCode ||= session.hasUsersCode
    memos = memos
      .map(_ ++ memo)
      .filter(_.iterator.flatMap(_.values).map(_.length.toLong).sum < MaxMemoChars)
  }

  /** Some repeats turn out to be unsafe only just before their commit. */
  private def advising[T](statement: => T): T =
    try statement
    catch {
      case NonFatal(failure) =>
        throw Option(ExceptionUtils.throwableOfType(failure, classOf[ReplacedPartitions.LeftOut]))
          .fold(failure) { cause =>
            val advice = notRepeatable(recorder.state.script, "").advice
            new UserError(s"It was not repeated, because ${cause.getMessage}.$advice")
          }
    }

  private def confirm(count: Int, clock: ScriptClock): Unit = {
    val encoded =
      memos
        .map(all => Memo.encode(Memo.Revision +: clock.memoOf(count) +: othersThan(count) +: all))
        .filter(_.length <= Memo.MaxEncodedChars)
    val (digest, withNext) = (script.digestOfFirst(count), script.digestOfFirst(count + 1))
    recorder.recordScript { before =>
      val obstacle = Option(before)
        .flatMap(it => Option(it.obstacle))
        .orElse(Option.when(encoded.isEmpty)(TooMuchPrinted))
      new ScriptProgress(count, digest, withNext, 0, encoded.getOrElse(""), obstacle.orNull)
    }
    recorder.requireFresh()
  }

  /** If there is none, the session is as the confirmed statements left it. */
  private def objectionTo(progress: ScriptProgress, session: ScriptSession): Option[Objection] =
    if (progress.obstacle != null) Some(Objection(s"${progress.obstacle}."))
    else if (hasChanged(progress)) Some(Objection(Changed, RestoreText))
    else if (mayBeBehind(progress)) Some(Objection(Unrecorded))
    else
      Memo.decode(progress.memos).iterator.flatMap(replay(_, session)).nextOption()

  /** A skipped statement may have been corrected, if all the others show that none has moved. */
  private def hasChanged(progress: ScriptProgress): Boolean =
    progress.digest != script.digestOfFirst(progress.confirmed) &&
      !Memo.decode(progress.memos).contains(othersThan(progress.confirmed - 1))

  private def othersThan(index: Int) = Memo(index, Memo.Others, Seq(script.digestAround(index)))

  private def objectionToNext(progress: ScriptProgress, session: SparkSession): Option[Objection] =
    if (progress.laterWrites > 0) objectionToRepeat(progress, session)
    else if (progress.repeats > 0) objectionToOrderedRepeat(progress, session)
    else None

  /** A `--redo` is void while the files that the statement has added are still there. */
  private def objectionToOrderedRepeat(progress: ScriptProgress, session: SparkSession) = {
    val own = Memo.decode(progress.memos).filter(_.statement == progress.confirmed)
    val appends = InterruptedWrite.in(own, session).filter(_.isAppend)
    appends.flatMap(_.remainingFile).headOption.map { file =>
      recorder.recordScript(_.plusWrites(1))
      notRepeatable(progress, s"the table still has files that it added, such as $file")
    }
  }

  /** Release 0.4.0 recorded no progress around a write whose name is computed. */
  private def mayBeBehind(progress: ScriptProgress): Boolean =
    progress.laterWrites > 0 && !Memo.decode(progress.memos).contains(Memo.Revision) &&
      (progress.confirmed until script.size)
        .map(script.parsed)
        .find(StatementKinds.mayWrite)
        .exists(next => StatementKinds.revealed(next) != next)

  private def replay(memo: Memo, session: ScriptSession): Option[Objection] =
    try { session.replay(memo); None }
    catch {
      case NonFatal(failure) =>
        val place = script.placeOf(memo.statement)
        Some(Objection(s"its session cannot be rebuilt at $place\n${Script.reasonOf(failure)}"))
    }

  private def objectionToRepeat(progress: ScriptProgress, session: SparkSession) = {
    val (index, number) = (progress.confirmed, progress.confirmed + 1)
    val risk =
      if (progress.digestWithNext != script.digestOfFirst(number)) Some("it has been edited since")
      else if (index == script.size) None
      else
        try session.withActive(new Repeatability(session).objectionTo(script.parsed(index)))
        catch { case NonFatal(failure) => Some(Script.reasonOf(failure)) }
    risk.map(notRepeatable(progress, _))
  }

  private def notRepeatable(progress: ScriptProgress, why: String): Objection = {
    val (index, number) = (progress.confirmed, progress.confirmed + 1)
    val place = if (index < script.size) script.placeOf(index) else s"statement $number"
    Objection(
      s"it was interrupted in $place\nThat is not safe to repeat: $why.",
      s" Look at the target of statement $number. Add --done $job:$number if it took effect, or " +
        s"${progress.nextRedo.asOption(job)} if it had none or you have undone it."
    )
  }
}

private object ScriptRunner {
  private final case class Objection(reason: String, advice: String = "")

  /** More than this would not fit in the journal even when it is compressed. */
  private val MaxMemoChars = 1 << 20

  private val TooMuchPrinted = "the rows that it has printed were too many to keep in the journal"

  private val Unrecorded =
    "Carpool 0.4.0 did not record which of its later statements with IDENTIFIER(...) took effect."

  private val RestoreText =
    " If you have edited one of those, put its text back, and retry without --done."

  private val Changed =
    "its confirmed statements, its metastore or an output that it needs have changed."
}
