package carpool.spark.host

import scala.concurrent.Await
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.node.process.ExecutorOrders.State
import carpool.spark.program.protocol.ProgramService
import org.apache.spark.carpool.hooks.ProgramEnd
import org.apache.spark.scheduler.carpool.ExecutorCall

/**
 * How the processes of a program's tasks have ended.
 *
 * @param lostHooks the error, if an executor has ended without the shutdown hooks that tasks had added
 */
private final case class TaskLeftovers(lostHooks: Option[String], killedCommands: Int) {

  /** For the job's log. */
  def lines: Seq[String] = lostHooks.toSeq ++ Option.when(killedCommands > 0) {
    s"commands that its tasks had left running were stopped: $killedCommands"
  }
}

private object TaskLeftovers {

  /** An executor that is paused does its part later. */
  private val TimeToAnswer = ProgramEnd.TimeToStop + 4.seconds

  /**
   * Blocks until the program's own executors have ended, with all that they have started.
   *
   * @param inSharedExecutors whether the other executors end its Python workers and commands too
   */
  def end(pod: HostContext, program: ProgramService, inSharedExecutors: Boolean): TaskLeftovers = {
    val run = program.executorsWithHooks.id
    val withHooks = program.executorsWithHooks.value.asScala.toSet
    val deadline = TimeToAnswer.fromNow
    val asked = if (inSharedExecutors) ExecutorCall.toEach(pod.session.sparkContext) else Nil
    val answers = asked.map(_.run(endOf(run)))
    val own = Await.result(pod.endExecutorsOf(run, withHooks), Duration.Inf)
    val killed = answers.flatMap(answer => Try(Await.result(answer, deadline.timeLeft)).toOption)
    val lost = withHooks.filterNot(own.get(_).exists(_.state == State.STOPPED)).toSeq.sorted
    val error = Option.when(lost.nonEmpty) {
      s"its tasks had added shutdown hooks in executor ${lost.mkString(", ")}, which ended " +
        "without finishing them. Rows that only a hook would have sent are missing: flush clients in the task"
    }
    TaskLeftovers(error, killed.sum + own.values.map(_.killedCommands).sum)
  }

  private def endOf(run: Long): () => Int = () => ProgramEnd.end(run)
}
