package carpool.spark.program.protocol

import java.nio.file.{Files, Path}

import scala.util.Using

import carpool.metadata.jobs.Redactor
import org.assertj.core.api.Assertions.{assertThat, assertThatThrownBy}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class TranscriptTest {
  private val megabyte = Array.tabulate[Byte](1 << 20)(_.toByte)

  private def transcript(keepsOutput: Boolean) =
    new Transcript(
      _ => (),
      new Redactor(java.util.List.of()),
      keepsOutput,
      maxOutputBytes = 20 << 20
    )

  @Test def allThatIsPrintedIsKeptOrTheLossIsAFailure(@TempDir folder: Path): Unit =
    Using.resource(transcript(keepsOutput = true)) { transcript =>
      for (_ <- 1 to 20) transcript.printed(megabyte)
      transcript.standardOutput.get.copyTo(folder.resolve("out"))
      assertThat(Files.size(folder.resolve("out"))).isEqualTo(20L << 20)

      transcript.printed(Array(1))

      assertThatThrownBy(() => transcript.standardOutput).hasMessageContaining("20 MB at most")
    }

  @Test def aServerMayPrintWithoutEnd(): Unit =
    Using.resource(transcript(keepsOutput = false)) { transcript =>
      for (_ <- 1 to 21) transcript.printed(megabyte)

      assertThat(transcript.standardOutput.isEmpty).isTrue()
    }
}
