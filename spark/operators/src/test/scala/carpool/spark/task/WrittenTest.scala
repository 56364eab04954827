package carpool.spark.task

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.shuffle.output.Part
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class WrittenTest {
  private def written(input: Int, positions: Long*) = {
    val files = positions.map(at => new Part.File(new Digest(input, at), 10, 1, at))
    Written(input, new Part(files.asJava), Map("lines" -> 3))
  }

  @Test def aPartIsAdoptedOnlyIfEachOfItsFilesHasAReceipt(): Unit = {
    val parts = Seq(written(0), written(1, 0), written(2, -7, 2, 11))
    val receipts = parts.flatMap(_.toReceipts)
    assertEquals(parts, Written.of(receipts ++ receipts))
    assertEquals(parts.init, Written.of(receipts.init ++ receipts.init))
  }
}
