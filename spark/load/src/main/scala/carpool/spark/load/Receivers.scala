package carpool.spark.load

import scala.jdk.CollectionConverters._

import carpool.metadata.spec.StoredFile
import carpool.node.client.Uploader

/**
 * Says which of a chunk's holders a load sends it to.
 *
 * @param needed the nodes that are listed as holders even if they must fetch their copies later
 * @param down those that are sent nothing
 */
private[load] final case class Receivers(needed: Set[Integer], down: Set[Integer]) {

  /** Blocks until the chunks are stored. */
  def upload(uploader: Uploader, chunks: Seq[Chunk]): Seq[StoredFile] = {
    val uploads = chunks.map { chunk =>
      val holders = chunk.holders.asScala
      val (now, listed) = (holders.filterNot(down), holders.filter(needed))
      new Uploader.Upload(chunk.name, chunk.bytes, chunk.rows, now.asJava, listed.asJava)
    }
    uploader.uploadAll(uploads.asJava).asScala.toSeq
  }
}
