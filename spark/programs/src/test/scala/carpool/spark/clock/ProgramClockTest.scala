package carpool.spark.clock

import java.nio.file.{Files, Path}
import java.util.zip.{ZipEntry, ZipOutputStream}

import scala.util.Using

import carpool.metadata.jobs.ApplicationSpec
import carpool.metadata.jobs.ApplicationSpec.Form
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Which programs keep the real clock in a retry. `RetriesTest` shows what follows from that. */
class ProgramClockTest {
  @Test def pythonsClocksAreToldFromSparks(): Unit = {
    Seq(
      "datetime.now(timezone.utc)",
      "dt.date.today()",
      "pd.Timestamp('now')",
      "pd.to_datetime('now', utc=True)",
      "np.datetime64('today')",
      "int(time.time())",
      "time.strftime('%F')",
      "while spark.sql('SELECT now()').first()[0] < end: time.sleep(5)",
      "spark.sql('FROM t TIMESTAMP AS OF current_timestamp()')"
    ).foreach(code => assertTrue(ProgramClock.realClockIn(Iterator(code)).nonEmpty, code))
    Seq(
      "df.select(F.now(), sf.now(), functions.now(), F.current_date())",
      "datetime.strptime(day, '%F'); time.monotonic(); time.sleep(1); runtime()"
    ).foreach(code => assertEquals(None, ProgramClock.realClockIn(Iterator(code)), code))
  }

  @Test def aShippedArchivesModulesCount(@TempDir folder: Path): Unit = {
    val main = Files.writeString(folder.resolve("main.py"), "import app")
    val app = zip(folder.resolve("app.zip"), "app/stamp.py", "datetime.utcnow()".getBytes)
    assertEquals(None, found(Form.PYTHON, "main.py", main))
    assertEquals(Some("datetime.utcnow"), found(Form.PYTHON, "main.py", main, app))
  }

  @Test def onlyAJarsOwnClassesCount(@TempDir folder: Path): Unit = {
    val name = s"${classOf[ProgramClockTest.Stamping].getName.replace('.', '/')}.class"
    val bytes = Using.resource(getClass.getClassLoader.getResourceAsStream(name))(_.readAllBytes())
    val jar = zip(folder.resolve("app.jar"), name, bytes)
    assertEquals(Some("Instant.now"), found(Form.JAR, "carpool.spark.other.Main", jar))
    assertEquals(None, found(Form.JAR, "com.larkspur.Main", jar))
  }

  private def found(form: Form, main: String, files: Path*) = ProgramClock.realClockIn(
    ProgramCode.of(new ApplicationSpec(form, main, java.util.List.of(), "", "/"), files)
  )

  private def zip(file: Path, name: String, bytes: Array[Byte]): Path = {
    Using.resource(new ZipOutputStream(Files.newOutputStream(file))) { out =>
      out.putNextEntry(new ZipEntry(name))
      out.write(bytes)
    }
    file
  }
}

private object ProgramClockTest {
  final class Stamping {
    def stamp(): (Long, java.time.Instant) = (1L << 40, java.time.Instant.now)
  }
}
