package carpool.spark.driver

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.link.{Digest, WireReader, WireWriter}
import carpool.metadata.journal.Attempt
import carpool.spark.stage.context.StageJournal

/** Keeps stages' checksums in ZooKeeper, under the fence of one driver's attempt. */
private[spark] final class FencedStageJournal(attempt: Attempt, podId: Int) extends StageJournal {
  private val keyPrefix = s"$podId-"

  override def checksums(stage: Digest): Option[Seq[Digest]] =
    attempt.decided(keyOf(stage)).toScala.map(decode)

  override def propose(stage: Digest, checksums: Seq[Digest]): Seq[Digest] = {
    val bytes =
      new WireWriter().list(checksums.asJava, (out: WireWriter, it: Digest) => out.digest(it))
    decode(attempt.decide(keyOf(stage), bytes.toBytes))
  }

  override def forget(stage: Digest): Unit = attempt.forget(keyOf(stage))

  override def stages(): Set[Digest] = attempt.decidedKeys.asScala.collect {
    case key if key.startsWith(keyPrefix) => Digest.parse(key.stripPrefix(keyPrefix))
  }.toSet

  private def keyOf(stage: Digest) = keyPrefix + stage.hex

  private def decode(bytes: Array[Byte]): Seq[Digest] =
    new WireReader(bytes).list(_.digest).asScala.toVector
}
