package carpool.spark.program.protocol

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{ApplicationSpec, Job}
import carpool.node.process.ExitStatus
import carpool.node.program.ProgramCall.Ending

/** Says who is to blame for the way in which a program's process has ended. */
private object ProgramEnding {
  private val MissingClass = Seq("ClassNotFoundException", "NoClassDefFoundError")

  /** Throws a [[NodeFault]] or a [[UserError]], unless the program has ended well. */
  def check(ending: Ending, job: Job, service: ProgramService): Unit = {
    service.transcript.console.foreach(_.end(ending.status))
    if (ending.status != 0) throw failure(ending, job, service.transcript)
    else if (!service.isForReference)
      Option(ending.unsaved).foreach(files => throw new UserError(files))
  }

  /** Spark words some of a full disk's effects without the cause, so the disk is asked too. */
  private def failure(ending: Ending, job: Job, transcript: Transcript): Exception = {
    val (main, status, words) = (ApplicationSpec.of(job).main, ending.status, transcript.lastWords)
    def fault(what: String, wasKilled: Boolean = false) =
      new NodeFault(s"$main $what:\n$words", wasKilled)
    if (ending.killedBecause != null) fault(s"was killed because ${ending.killedBecause}")
    else if (ExitStatus.wasKilled(status))
      fault(s"was killed, with status $status", wasKilled = true)
    else if (status == ExitStatus.TRY_ELSEWHERE && transcript.blamedItsNode)
      fault("cannot run on its node")
    else if (ending.diskHadFailed) fault("lost its folder on its node's disk")
    else if (ending.diskWasFull || words.contains("No space left")) fault("ran out of disk space")
    else if (transcript.ranOutOfMemory)
      new UserError(
        s"$main ran out of its ${ProgramChild.shapeOf(job).heapBytes >> 20} MB of memory. " +
          "Either it collects too much, or a file that it reads expands to a huge record. If " +
          s"neither is a mistake, raise ${ProgramChild.HeapKey}"
      )
    else {
      val advice = if (MissingClass.exists(words.contains)) s"\n${jarAdvice(ending.site)}" else ""
      new UserError(s"$main ended with status $status:\n$words$advice")
    }
  }

  private def jarAdvice(site: String) =
    "If a jar is missing, ship it with --jars, or put it in CARPOOL_CLASSPATH on " +
      s"every node. The program ran on $site."
}
