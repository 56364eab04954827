package carpool.spark.program.protocol

import java.io.{File, IOException, InputStreamReader}
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}
import java.util.concurrent.{Executors, TimeUnit}

import scala.collection.concurrent.TrieMap
import scala.concurrent.Promise
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{ApplicationSpec, Job}
import carpool.node.process.{ExitStatus, Jvm}
import carpool.shuffle.worker.storage.Folders
import carpool.spark.program.compat.{ProcessTreeGuard, SubstituteFolder, TryLease}
import org.apache.spark.network.util.JavaUtils

/**
 * One run of an application, as a child of its host. The child and all that it has started end
 * when the host does, however that happens.
 */
final class ApplicationProcess(job: Job, programService: ProgramService) {
  import ApplicationProcess._

  private val spec = ApplicationSpec.of(job)
  private val heapBytes = JavaUtils.byteStringAsBytes(job.settings.getOrDefault(HeapKey, "1g"))

  // On a full disk the process does not fail at once: it waits a minute for ZooKeeper.
  if (isDiskFull) throw new NodeFault(s"${spec.main} cannot start: its node's disk is full")

  private val scratch = Files.createTempDirectory("application")
  private val substitute = new SubstituteFolder(scratch)
  private val threads = Executors.newCachedThreadPool()

  /** By number, for the requests that are being answered. */
  private val cancellations = TrieMap.empty[Long, Promise[Unit]]

  private val guard = new ProcessTreeGuard
  if (!programService.isForReference) guard.killIfWeStallFor(TryLease.Length)

  private val process =
    try {
      val folder = Some(Path.of(spec.folder))
        .filter(Files.isDirectory(_))
        .getOrElse(substitute.create(spec.folder))
      val java = Jvm.installed.application(heapBytes, scratch).asScala
      val command = guard.guarded(MoveChannelAside ++ java)
      new ProcessBuilder(command.asJava).directory(folder.toFile).start()
    } catch {
      case failure: IOException =>
        guard.close()
        throw failure
    }

  private val channel = new Channel(process.getInputStream, process.getOutputStream)

  /**
   * Blocks until it has ended. Unless it ended well, throws its last words: as a [[NodeFault]] if
   * they are not the program's own doing, and otherwise as a [[UserError]].
   */
  def await(): Unit =
    try {
      val errors = threads.submit((() => readErrors()): Runnable)
      val requests = threads.submit((() => serve()): Runnable)
      var diskWasFull = isDiskFull
      while (!process.waitFor(LogMillis, TimeUnit.MILLISECONDS)) {
        programService.transcript.flushLog()
        programService.transcript.requireWhole()
        diskWasFull = isDiskFull
      }
      guard.close() // What the program left behind would hold the pipes open.
      requests.get()
      Try(errors.get(LogMillis, TimeUnit.MILLISECONDS))
      programService.transcript.flushLog()
      programService.transcript.requireWhole()
      if (process.exitValue != 0) throw failure(diskWasFull || isDiskFull)
      if (!programService.isForReference) substitute.requireNothingLeft(spec.folder)
    } finally {
      kill()
      threads.shutdown()
      process.waitFor()
      programService.close()
      Folders.delete(scratch)
    }

  /** From any thread. */
  def kill(): Unit = {
    val descendants = process.descendants.toList
    process.toHandle.destroyForcibly()
    descendants.forEach(_.destroyForcibly())
    guard.close()
  }

  private def isDiskFull = new File(sys.props("java.io.tmpdir")).getUsableSpace < MinFreeBytes

  /** Spark words some of a full disk's effects without the cause, so the disk is asked too. */
  private def failure(diskWasFull: Boolean): Exception = {
    val (status, words) = (process.exitValue, programService.transcript.lastWords)
    def fault(what: String) = new NodeFault(s"${spec.main} $what:\n$words")
    if (guard.killedForAStall)
      fault(
        s"was killed because its driver did not run for ${TryLease.Length.toSeconds} s, after " +
          "which another node may start it. Look for swapping or a pause on the driver's machine"
      )
    else if (ExitStatus.wasKilled(status)) fault(s"was killed, with status $status")
    else if (status == ExitStatus.TRY_ELSEWHERE) fault("cannot run on the driver's node")
    else if (diskWasFull || words.contains("No space left")) fault("ran out of disk space")
    else if (programService.transcript.ranOutOfMemory)
      new UserError(
        s"${spec.main} ran out of its ${heapBytes >> 20} MB of memory. Either it collects too much, or " +
          s"a file that it reads expands to a huge record. If neither is a mistake, raise $HeapKey"
      )
    else {
      val advice = if (MissingClass.exists(words.contains)) s"\n$JarAdvice" else ""
      new UserError(s"${spec.main} ended with status $status:\n$words$advice")
    }
  }

  private def serve(): Unit =
    try
      Iterator.continually(channel.receive()).takeWhile(_.nonEmpty).flatten.foreach {
        case (number, request) =>
          // This thread alone sees requests in the order in which they were sent.
          request match {
            case Request.Cancel(earlier) => cancellations.get(earlier).foreach(_.trySuccess(()))
            case _ =>
          }
          cancellations(number) = Promise()
          threads.execute(() => answer(number, request))
      }
    catch {
      case NonFatal(e) =>
        kill()
        throw e
    }

  private def answer(number: Long, request: AnyRef): Unit = {
    val reply =
      try
        Right(programService.answer(request.asInstanceOf[Request[_]], cancellations(number).future))
      catch { case e @ (NonFatal(_) | _: StackOverflowError) => Left(Refusal.of(e)) }
      finally cancellations -= number
    try if (!channel.send(number, reply)) channel.send(number, Left(Refusal(TooLarge)))
    catch { case _: IOException => kill() }
  }

  private def readErrors(): Unit = {
    val in = new InputStreamReader(process.getErrorStream, UTF_8)
    val buffer = new Array[Char](8192)
    try
      Iterator.continually(in.read(buffer)).takeWhile(_ >= 0).foreach { length =>
        programService.transcript.complained(new String(buffer, 0, length))
      }
    catch { case _: IOException => () } // The JDK closes the pipe once the process has ended.
  }
}

object ApplicationProcess {
  private val HeapKey = "spark.driver.memory"
  private val LogMillis = 3000L
  private val MinFreeBytes = 1L << 20

  private val MissingClass = Seq("ClassNotFoundException", "NoClassDefFoundError")

  private val JarAdvice =
    "If a jar is missing, ship it with --jars, or put it in CARPOOL_CLASSPATH on " +
      s"every node. The program ran on ${sys.props.getOrElse("carpool.site", "this machine")}."

  private val TooLarge: String =
    s"one action's accumulators hold over ${Channel.MaxBytes >> 20} MB: collect that data instead"

  /** To descriptors 3 and 4, where nothing that the program or its children print can reach it. */
  private val MoveChannelAside =
    Seq("/bin/sh", "-c", """exec "$@" 3<&0 4>&1 </dev/null >&2""", "sh")
}
