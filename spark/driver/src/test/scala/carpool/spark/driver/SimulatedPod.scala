package carpool.spark.driver

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap, Executors, ThreadLocalRandom}
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.atomic.AtomicInteger

import carpool.link.{Calls, Digest, Meter, UnreachableException}
import carpool.metadata.spec.NodeSpec
import carpool.shuffle.output.Part
import carpool.shuffle.protocol.ShuffleRequest.BodyCase
import carpool.shuffle.protocol._
import carpool.spark.runs.Slice
import carpool.spark.task._
import org.apache.spark.{Partition, SparkContext}
import org.apache.spark.scheduler.carpool.SimulatedExecutor

/** Daemons and executors that do all that they are asked, in real time, until they are killed. */
private[spark] final class SimulatedPod(
    nodes: Seq[NodeSpec],
    inputs: Int,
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
  val mapsRun = new AtomicInteger
  val partsWritten = new AtomicInteger

  /** Completes when a daemon is first told to send frames. */
  val sending = new CompletableFuture[Unit]

  private val statusByShares = new ConcurrentHashMap[Int, MapStatus]

  @volatile private var runListings = Map.empty[Int, Array[Byte]]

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
      node.id -> new SimulatedExecutor(sc, node.id, node.cores, taskTimer, () => millis(), run)
    }.toMap
    executors.values.foreach(_.register())
  }

  /** It falls silent. */
  def kill(node: Int): Unit = {
    dead.add(node)
    executors(node).kill()
  }

  /** Each node will list runs of all these slices for its partitions, in any family. */
  def keep(slices: Seq[Slice], partitionsByNode: Map[Int, Seq[Int]]): Unit = {
    val unknown = Messages.bytes(new Digest(0, 0))
    val run =
      KeptRun.newBuilder.setStage(unknown).setShuffle(unknown).setDigest(unknown).setBytes(10000000)
    runListings = partitionsByNode.transform { (_, partitions) =>
      val listing = RunListing.newBuilder
      for (partition <- partitions; slice <- slices) {
        run.setKey(slice.keyIn(partition)).setFirstChunk(Messages.bytes(slice.firstChunk))
        listing.addRuns(run.setChunks(slice.chunks))
      }
      listing.build.toByteArray
    }
  }

  private def run(writer: InputWriter[_], task: Partition): Outcome[Any] = {
    tasksRun.incrementAndGet()
    val splits =
      task.asInstanceOf[Product].productIterator.collect { case all: Array[Partition] => all }
    val results = splits.next().toList.map { split =>
      writer match {
        case pieces: PieceWriter => map(split.index, pieces.shares.count)
        case _: FirstBytesWriter => 0L
        case _: SampleWriter => Sample(1000000000, 150000000)
        case _ =>
          partsWritten.incrementAndGet()
          Written(
            split.index,
            new Part(new Digest(3, split.index.toLong), 1000000000, 50000000),
            Map.empty
          )
      }
    }
    Outcome(None, results, results.map(_ => Nil))
  }

  private def map(input: Int, shares: Int): Array[Byte] = {
    mapsRun.incrementAndGet()
    // The driver may read a stage of one partition, and there are no rows to give it.
    def sizes = if (shares == 1) Array(0L)
    else Array.fill(shares)(ThreadLocalRandom.current.nextLong(210000, 232000))
    val status = statusByShares.computeIfAbsent(
      shares,
      _ => new MapReport(0, new Digest(0, 0), sizes).toStatus
    )
    val checksum = Messages.bytes(new Digest(1, input.toLong))
    status.toBuilder.setInput(input).setChecksum(checksum).build.toByteArray
  }

  private def allWhole(check: CheckPartitions): Array[Byte] = {
    val all = new java.util.BitSet
    all.set(0, check.getPartitionsCount)
    WholePartitions.newBuilder.setPositions(Messages.bytes(all)).build.toByteArray
  }

  override def call(node: Int, bytes: Array[Byte], meter: Meter): CompletableFuture[Array[Byte]] = {
    val answer = new CompletableFuture[Array[Byte]]
    val respond: Runnable = () =>
      if (dead.contains(node)) {
        val fail: Runnable = () => answer.completeExceptionally(new UnreachableException("silent"))
        daemonTimer.schedule(fail, SilenceMillis, MILLISECONDS)
      } else {
        val request = Messages.decode(bytes)
        val kind = request.getBodyCase
        if (kind == BodyCase.SEND_ROUND) sending.complete(())
        val known =
          if (request.getRuns.hasList) runListings.get(node)
          else if (request.hasCheckPartitions) Some(allWhole(request.getCheckPartitions))
          else answers.get(kind)
        answer.complete(known.getOrElse(Array.emptyByteArray))
      }
    daemonTimer.schedule(respond, ThreadLocalRandom.current.nextLong(1, 10), MILLISECONDS)
    answer
  }

  /** The daemons go on answering, because a driver cannot be stopped. */
  override def close(): Unit = taskTimer.shutdownNow()
}
