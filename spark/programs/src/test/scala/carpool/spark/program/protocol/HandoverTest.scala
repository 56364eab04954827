package carpool.spark.program.protocol

import java.io.{FileInputStream, FileOutputStream}
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}
import java.util.concurrent.CompletableFuture
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong}

import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._
import scala.concurrent.{Await, ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.common.Json
import carpool.metadata.jobs.ApplicationSpec.Form
import carpool.metadata.jobs.{ApplicationSpec, FencingToken, ProgramReads}
import carpool.metadata.spec.StoredFile
import carpool.node.program.ProgramSupervisor
import carpool.shuffle.tasks.Reruns
import carpool.spark.common.Settings
import carpool.spark.plan.Stage
import carpool.spark.program.protocol.Request._
import carpool.spark.task.{BlockSource, ChunkSource}
import org.apache.spark.carpool.JvmState
import org.apache.spark.sql.SparkSession
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/**
 * One program makes every kind of request, and its driver is lost after each of its calls to the
 * daemon in turn. The daemon, the pipes and the driver's side of the protocol are real.
 */
class HandoverTest {
  import HandoverTest._

  @Test def aProgramCannotTellAtWhichCallItsDriverWasLost(@TempDir folder: Path): Unit =
    Using.resource(new Node(folder)) { node =>
      val calm = node.run(lostAfterCalls = Int.MaxValue)
      assertEquals(Seq(Seq(1L, 2L), Seq(3L), Seq(4L), Seq(5L)), calm.seen.news)
      assertEquals("one two", calm.kept.printed)
      assertEquals(Seq("kept"), calm.kept.files)
      assertEquals(Set("stage 1", "stage 3"), calm.stagesHeld)
      assertTrue(calm.calls > 60)

      val refusals = for (calls <- 1 to calm.calls) yield {
        val struck = node.run(lostAfterCalls = calls)
        val at = s"lost after $calls calls"
        assertEquals(calm.kept, struck.kept, at)
        assertEquals(calm.stagesHeld, struck.stagesHeld, at)
        assertTrue(struck.runsOfSideEffects <= 1, at)
        for (why <- struck.seen.refusal) assertThat(why).contains("may have written their rows")
        if (struck.seen.refusal.isEmpty) {
          assertEquals(calm.seen, struck.seen, at)
          assertEquals(1, struck.runsOfSideEffects, at)
        } else assertEquals(calm.seen.news.take(3), struck.seen.news.take(3), at)
        struck.seen.refusal
      }
      // Only from the mark that those tasks begin until their results have been read.
      assertThat(refusals.flatten.size).isBetween(1, calm.calls / 5)
    }
}

private object HandoverTest {
  private lazy val session =
    SparkSession.builder().master("local[1]").config(Settings.Local).getOrCreate()

  private val job = new ApplicationSpec(Form.SQL, "main", java.util.List.of(), "python", "/")
    .toJob("job", java.util.Map.of())

  /** What the program has been told. */
  final case class Seen(news: Seq[Seq[Long]], results: String, refusal: Option[String])

  /** What the last driver would commit. */
  final case class Kept(
      printed: String,
      files: Seq[String],
      notes: Seq[String],
      segments: String,
      reads: String
  )

  final case class Outcome(
      seen: Seen,
      kept: Kept,
      stagesHeld: Set[String],
      runsOfSideEffects: Int,
      calls: Int
  )

  private def program(ask: Request[_] => Either[Refusal, Any]): Seen = {
    def apply[A](request: Request[A]) =
      ask(request).fold(it => sys.error(it.why), _.asInstanceOf[A])
    def numbers(done: Done[_]) = done.news.map(_.number)
    val large = Array.fill[Byte](3 << 19)(7)
    val copies = java.util.Map.of("files", java.util.List.of("copy"))
    apply(Begin)
    apply(Print("one ".getBytes(UTF_8)))
    apply(ReadNothing("empty", Seq("segment")))
    apply(Saw(Json.toBytes(new ProgramReads(java.util.Map.of(), java.util.List.of(), copies))))
    apply(Note("a note"))
    apply(Stow(large))
    apply(Define(1, stage(1).copy(broadcasts = Seq(Value.Stowed(Seq(Digest.of(large)))))))
    apply(Define(2, stage(2, reads = 1).copy(isAction = true)))
    val first = apply(Run(2))
    val results = new String(apply(Stretch(2, 0)), UTF_8)
    apply(Forget(2))
    apply(Define(3, stage(3, reads = 1)))
    apply(Demote(1))
    apply(Forget(1))
    val second = apply(Publish(3, "kept"))
    apply(Define(4, stage(4, reads = 3)))
    val third = apply(Publish(4, "withdrawn"))
    apply(Withdraw("withdrawn"))
    apply(Forget(4))
    apply(SavesSent(1))
    apply(Define(5, stage(5, reads = 3).copy(isAction = true, reruns = Reruns.NEVER)))
    val sent = ask(Run(5)).flatMap(done => ask(Stretch(5, 0)).map(_ => done.asInstanceOf[Done[_]]))
    apply(Forget(5))
    apply(Print("two".getBytes(UTF_8)))
    Seen(
      (Seq(first, second, third) ++ sent.toOption).map(numbers),
      results,
      sent.left.toOption.map(_.why)
    )
  }

  private def stage(number: Long, reads: Long*) = StageSpec(
    id = Digest.of(s"$number".getBytes),
    title = s"stage $number",
    schemaJson = Records.Schema.json,
    partitions = 1,
    isDeterministic = true,
    isAction = false,
    holdsFunctions = true,
    runsUserCode = false,
    jvmState = JvmState(mayBeAnything = false, Map.empty),
    mayReadTheDate = false,
    reruns = Reruns.FREELY,
    code = Array.emptyByteArray,
    router = Array.emptyByteArray,
    inputs = Vector(InputSpec(Array.emptyByteArray, Map.empty)),
    tables = Nil,
    earlier = reads.toList,
    broadcasts = Nil,
    accumulators = Vector.empty,
    addedFiles = Map.empty,
    nodeJars = NodeJars(Nil),
    settings = Nil,
    context = "context",
    labels = Map.empty,
    isSpreadOnPurpose = true,
    keepsPartitions = false,
    reply = None
  )

  /** Runs no task, but counts the runs of those with side effects. */
  private final class CountingHost(runsOfSideEffects: AtomicInteger) extends Host {
    val claimed = TrieMap.empty[Stage, () => Unit]

    override def view(table: Table): Table = table
    override def source(file: StoredFile): BlockSource = ChunkSource(file)
    override def claim(stage: Stage): Unit = claimed(stage) = () => ()
    override def release(stage: Stage): Unit = claimed -= stage
    override def demote(stage: Stage): Unit = ()
    override def memos(stage: Stage): Seq[Array[Byte]] = Nil
    override def log(lines: String): Unit = ()
    override def beforeTasksOf(stage: Stage)(step: () => Unit): Unit = claimed(stage) = step
    override def stow(bytes: Array[Byte]): BlockSource = source(fileOf("stowed", bytes))

    private val finished = TrieMap.empty[Stage, Unit]

    override def finishedRows(stages: Seq[Stage]): Map[Stage, FinishedRows] =
      stages.map(it => it -> FinishedRows(it.id, Nil)).toMap

    override def run(stage: Stage, mostBytes: Long, cancelled: Future[Unit]): Long = {
      require(stage.lineage.forall(claimed.contains))
      claimed(stage)()
      if (finished.put(stage, ()).isEmpty && stage.reruns == Reruns.NEVER)
        runsOfSideEffects.incrementAndGet()
      1
    }

    override def stretch(stage: Stage, from: Long): Array[Byte] = {
      run(stage, 0, Future.never)
      s"rows of $stage".getBytes(UTF_8)
    }

    override def publish(stage: Stage, cancelled: Future[Unit]): Seq[StoredFile] = {
      run(stage, 0, cancelled)
      Seq(fileOf(if (s"$stage" == "stage 3") "kept" else "withdrawn", stage.id.hex.getBytes))
    }

    private def fileOf(name: String, bytes: Array[Byte]) =
      new StoredFile(name, Digest.of(bytes), bytes.length, 0, java.util.List.of(0))
  }

  /** A daemon with one process, which passes its pipes on to a thread of this JVM. */
  private final class Node(folder: Path) extends AutoCloseable {
    private val (requests, replies, errors) =
      (folder.resolve("requests"), folder.resolve("replies"), folder.resolve("errors"))
    new ProcessBuilder("mkfifo", s"$requests", s"$replies", s"$errors").start().waitFor()

    private val relay =
      Seq("sh", "-c", s"cat '$requests' >&4 & cat '$errors' >&2 & cat <&3 >'$replies'").asJava
    private val supervisor =
      new ProgramSupervisor(folder, (_, _) => relay, "node", false, () => System.nanoTime())

    private val epochs, numbers = new AtomicLong
    private val threads = ExecutionContext.fromExecutor(work => new Thread(work).start())

    private def daemon(isAlive: () => Boolean) = new ProgramDaemon(
      "node",
      epochs.incrementAndGet(),
      call =>
        if (isAlive()) CompletableFuture.completedFuture(call).thenCompose(supervisor.handle(_))
        else CompletableFuture.failedFuture(new java.io.IOException("this driver is lost"))
    )

    ProgramChild.start(daemon(() => true), ProgramChild.shapeOf(job), id = "process")
    private val channel =
      new Channel(new FileInputStream(replies.toFile), new FileOutputStream(requests.toFile))

    private val standardError = new FileOutputStream(errors.toFile)

    private def ask(request: Request[_]) = {
      if (request == Finish) standardError.write(Finish.EndOfErrors.toInt)
      channel.send(numbers.incrementAndGet(), request)
      channel.receive().get._2.asInstanceOf[Either[Refusal, Any]]
    }

    /** Runs the program once more. The first driver is lost once it has made so many calls. */
    def run(lostAfterCalls: Int): Outcome = {
      val token = new FencingToken(0, job.name, s"try ${epochs.get}")
      val (calls, runsOfSideEffects) = (new AtomicInteger, new AtomicInteger)
      val seen = Future {
        try program(ask)
        finally ask(Finish)
      }(threads)

      def drive(daemon: ProgramDaemon, isInherited: Boolean) = {
        val host = new CountingHost(runsOfSideEffects)
        val launch = Launch(Json.toBytes(job), 1, token.tryId, null, None, Some(token))
        val service = new ProgramService(session, host, job, launch, "salt")
        val process = new ApplicationProcess(new ProgramChild(daemon, "process"), isInherited)
        Using.resource(service.transcript) { transcript =>
          process.run(job, token, service)
          val printed = folder.resolve("printed")
          transcript.standardOutput.foreach(_.copyTo(printed))
          val kept = Kept(
            Files.readString(printed),
            service.output.files.asScala.map(_.name).toSeq,
            service.notes,
            s"${service.tableSegments}",
            s"${service.programReads}"
          )
          (process, kept, host.claimed.keys.map(_.toString).toSet)
        }
      }

      val first = daemon(() => calls.incrementAndGet() <= lostAfterCalls)
      val ofFirst = scala.util.Try(drive(first, isInherited = false))
      val callsOfFirst = calls.get
      // Even a driver that has seen the program's end may be lost before it has committed the job.
      val (process, kept, held) =
        if (lostAfterCalls == Int.MaxValue) ofFirst.get
        else {
          val next = daemon(() => true)
          drive(next, isInherited = next.processesOf(job.name).get.contains(token.tryId))
        }
      process.release()
      val outcome =
        Outcome(Await.result(seen, 1.minute), kept, held, runsOfSideEffects.get, callsOfFirst)
      // This one is deposed before the process makes its next request.
      supervisor.follow(epochs.get + 1)
      outcome
    }

    override def close(): Unit = supervisor.close()
  }
}
