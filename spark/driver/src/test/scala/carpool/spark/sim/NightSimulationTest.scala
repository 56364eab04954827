package carpool.spark.sim

import java.nio.file.{Files, Path}

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** `-Dcarpool.sim.first=7 -Dcarpool.sim.seeds=20` tries other seeds. */
class NightSimulationTest {
  private val firstSeed: Int = Integer.getInteger("carpool.sim.first", 0)

  @Test def everyNightIsRightThroughEachKindOfFault(@TempDir dir: Path): Unit =
    for (seed <- firstSeed until firstSeed + Integer.getInteger("carpool.sim.seeds", 1))
      traceOf(dir, seed, nights = Fault.All.size)

  @Test def theSameSeedGivesTheSameEvents(@TempDir dir: Path): Unit = {
    val (first, second) = (traceOf(dir, firstSeed, nights = 3), traceOf(dir, firstSeed, nights = 3))
    assertEquals(None, first.zipAll(second, "", "").find { case (one, other) => one != other })
  }

  private def traceOf(dir: Path, seed: Int, nights: Int): Seq[String] = {
    val scenario = new Scenario(seed)
    scenario.start(Files.createTempDirectory(dir, ""))
    try scenario.play(nights)
    finally scenario.stop()
  }
}
