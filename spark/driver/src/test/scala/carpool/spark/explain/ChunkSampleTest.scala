package carpool.spark.explain

import scala.util.Random

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import org.assertj.core.api.Assertions.{assertThat, within}
import org.junit.jupiter.api.Test

class ChunkSampleTest {
  private def chunk(content: Int, bytes: Long) =
    new StoredFile("", new Digest(0, content.toLong), bytes, 1, java.util.List.of())

  private def table(sizes: Seq[Long]) = sizes.indices.map(i => chunk(i, sizes(i)))

  private def predictedBytes(kept: Seq[StoredFile], weights: Map[Digest, Double]): Double =
    kept.map(it => it.bytes * weights.getOrElse(it.digest, 0.0)).sum

  @Test def aRangeOfUnequalChunksIsPredictedWithinATwentiethOfTheTable(): Unit =
    for (seed <- 1 to 20) {
      val random = new Random(seed)
      val chunks = table(Seq.fill(80)(250000L << random.nextInt(5)))
      val weights = ChunkSample.weights(chunks, 0.18)
      for (kept <- chunks.inits)
        assertThat(predictedBytes(kept, weights))
          .isCloseTo(kept.map(_.bytes).sum.toDouble, within(chunks.map(_.bytes).sum / 20.0))
    }

  @Test def aTableThatIsTakenWholeIsNotScaled(): Unit = {
    val chunks = table(Seq(1L, 1000L, 10L))
    assertThat(ChunkSample.weights(chunks, 1)).isEqualTo(chunks.map(_.digest -> 1.0).toMap)
  }

  @Test def equalChunksShareTheirWeight(): Unit = {
    val chunks = Seq.fill(10)(chunk(1, 1000))
    assertThat(predictedBytes(chunks, ChunkSample.weights(chunks, 0.3)))
      .isCloseTo(10000.0, within(1.0))
  }

  @Test def manyTinyChunksDoNotMakeItFetchAllTheLargeOnes(): Unit = {
    val chunks = table(Seq.fill(10000)(1000L) ++ Seq.fill(20)(48000000L))
    assertThat(ChunkSample.weights(chunks, 0.016).size).isEqualTo(ChunkSample.MinChunks)
  }
}
