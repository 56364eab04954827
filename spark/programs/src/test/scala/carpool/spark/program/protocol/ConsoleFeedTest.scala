package carpool.spark.program.protocol

import carpool.metadata.jobs.Redactor
import carpool.metadata.journal.Consoles.Console
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class ConsoleFeedTest {
  @Test def noPasswordIsPublishedEvenIfItComesInPieces(): Unit = {
    var latest: Console = null
    val feed =
      new ConsoleFeed("night", "try", new Redactor(java.util.List.of("hunter2")), latest = _)

    Seq("one ", "hunter2", " two").foreach(text => feed.printed(text.getBytes))
    Seq("bad hun", "ter2").foreach { text => feed.complained(text); feed.flush() }
    feed.end(3)

    assertThat(new String(latest.out.bytes)).isEqualTo("one ")
    assertThat(new String(latest.err.bytes)).isEqualTo(s"bad ${Redactor.REDACTED}")
    assertThat(latest.status).isEqualTo(3)
  }
}
