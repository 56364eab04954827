package carpool.spark.clock

import java.time.Instant
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.OptionConverters._

import carpool.metadata.jobs.ProgramState.ClockUse
import carpool.metadata.journal.RetryClock
import carpool.spark.commit.WriteRecorder
import carpool.spark.program.protocol.SparkClock
import org.apache.spark.sql.catalyst.expressions.ExprId

/** Sets the clock of a program's process, and tells the jobs that need it which times it has seen. */
object ProgramClock {

  /** For a PySpark script or a jar. */
  def set(clock: RetryClock, recorder: WriteRecorder): Unit =
    if (clock.isReal) watchRealClock(recorder, clock.dateToKeep.toScala)
    else for (start <- clock.start.toScala) SparkClock.creep(start, reserveSpan(start, recorder))

  /** An SQL script sets the time of each statement, and judges its date, by itself. */
  def noteForScript(clock: RetryClock, recorder: WriteRecorder): Unit =
    if (clock.isReal) watchRealClock(recorder, dateToKeep = None)
    else clock.start.toScala.foreach(reserveSpan(_, recorder))

  private def reserveSpan(start: Instant, recorder: WriteRecorder): Instant = {
    val end = start.plus(RetryClock.SPAN)
    recorder.recordClock(ClockUse.at(end, false))
    end
  }

  private def watchRealClock(recorder: WriteRecorder, dateToKeep: Option[Instant]): Unit = {
    val start = Instant.now
    recorder.recordClock(
      Option(recorder.state.clock).getOrElse(ClockUse.ALLOWED).withRealStart(start)
    )
    @volatile var isUnused = true
    val stamps = ConcurrentHashMap.newKeySet[ExprId]
    SparkClock.watch { query =>
      lazy val uses = new ClockUses(query, stamps.contains)
      for (began <- dateToKeep) {
        ChangedDate.check(began, Instant.now)(uses.areMoreThanStamps)
        uses.stampsInOutput.foreach(stamps.add)
      }
      if (isUnused && uses.exist) {
        recorder.recordClock(ClockUse.at(start, true))
        isUnused = false
      }
    }
  }
}
