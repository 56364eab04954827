package carpool.spark.driver

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, Executors, ThreadLocalRandom}
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.atomic.AtomicInteger

import carpool.link.{Calls, Digest, Meter, UnreachableException}
import carpool.metadata.spec.NodeSpec
import carpool.shuffle.protocol.ShuffleRequest.BodyCase
import carpool.shuffle.protocol._
import carpool.spark.task.Outcome
import org.apache.spark.{Partition, SparkContext}
import org.apache.spark.scheduler.carpool.SimulatedExecutor

/** Daemons and executors that do all that they are asked, in real time, until they are killed. */
private[spark] final class SimulatedPod(
    nodes: Seq[NodeSpec],
    inputs: Int,
    shares: Int,
    taskMillis: Long
) extends Calls
    with AutoCloseable {

  /** After this long the real transport gives up a call to a silent node. */
  private val SilenceMillis = 4500L

  private val daemonTimer = Executors.newSingleThreadScheduledExecutor()
  private val taskTimer = Executors.newScheduledThreadPool(2)
  private val dead = ConcurrentHashMap.newKeySet[Int]()
  private var executors = Map.empty[Int, SimulatedExecutor]

  val tasksRun = new AtomicInteger

  /** Completes when a daemon is first told to send frames. */
  val sending = new CompletableFuture[Unit]

  private val status = {
    val sizes = Array.fill(shares)(ThreadLocalRandom.current.nextLong(210000, 232000))
    new MapReport(0, new Digest(0, 0), sizes).toStatus
  }

  private val answers = {
    val all = new java.util.BitSet
    all.set(0, inputs)
    Map(
      BodyCase.PING -> Pong.newBuilder.setKnewDriver(true),
      // This asks for as many passes as a real node of Larkspur's does.
      BodyCase.OPEN_ROUND -> RoundOpened.newBuilder.setMappedBytes(55).setPassBufferBytes(1),
      BodyCase.FINISH_ROUND -> RoundFinished.newBuilder.setInputs(Messages.bytes(all)),
      BodyCase.CONFIRM_BUNDLES -> Confirmation.newBuilder.setConfirmed(true)
    ).view.mapValues(_.build.toByteArray).toMap
  }

  def startExecutors(sc: SparkContext): Unit = {
    def millis() = ThreadLocalRandom.current.nextLong(taskMillis, taskMillis * 3 / 2)
    executors = nodes.map { node =>
      node.id -> new SimulatedExecutor(sc, node.id, node.cores, taskTimer, () => millis(), map)
    }.toMap
    executors.values.foreach(_.register())
  }

  /** It falls silent. */
  def kill(node: Int): Unit = {
    dead.add(node)
    executors(node).kill()
  }

  private def map(task: Partition): Outcome[Array[Byte]] = {
    tasksRun.incrementAndGet()
    val splits =
      task.asInstanceOf[Product].productIterator.collect { case all: Array[Partition] => all }
    val reports = splits.next().toList.map { split =>
      val checksum = Messages.bytes(new Digest(1, split.index.toLong))
      status.toBuilder.setInput(split.index).setChecksum(checksum).build.toByteArray
    }
    Outcome(None, reports, reports.map(_ => Nil))
  }

  override def call(node: Int, bytes: Array[Byte], meter: Meter): CompletableFuture[Array[Byte]] = {
    val answer = new CompletableFuture[Array[Byte]]
    val respond: Runnable = () =>
      if (dead.contains(node)) {
        val fail: Runnable = () => answer.completeExceptionally(new UnreachableException("silent"))
        daemonTimer.schedule(fail, SilenceMillis, MILLISECONDS)
      } else {
        val kind = Messages.decode(bytes).getBodyCase
        if (kind == BodyCase.SEND_ROUND) sending.complete(())
        answer.complete(answers.getOrElse(kind, Array.emptyByteArray))
      }
    daemonTimer.schedule(respond, ThreadLocalRandom.current.nextLong(1, 10), MILLISECONDS)
    answer
  }

  /** The daemons go on answering, because a driver cannot be stopped. */
  override def close(): Unit = taskTimer.shutdownNow()
}
