package carpool.spark.host

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.jobs.ApplicationSpec
import carpool.metadata.jobs.ApplicationSpec.Form
import carpool.metadata.spec.StoredFile
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class ProcessKindTest {
  private def kindOf(form: Form, settings: (String, String)*)(files: (String, String)*) = {
    val stored = files.map { case (name, content) =>
      new StoredFile(name, Digest.of(content.getBytes), 1, 0, java.util.List.of())
    }
    val spec = new ApplicationSpec(form, "main", java.util.List.of(), "python", "/")
    ProcessKind.of(spec.toJob("job", settings.toMap.asJava).withFiles(stored.asJava))
  }

  @Test def aSessionsSettingsAndPythonsFilesLeaveAJobPlain(): Unit = assertTrue(
    kindOf(Form.PYTHON, "spark.sql.shuffle.partitions" -> "3")("job.py" -> "a").exists(_.isPlain)
  )

  @Test def whateverAJvmRemembersMakesAnotherKind(): Unit = {
    val kinds = Seq(
      kindOf(Form.SQL)(),
      kindOf(Form.SQL, "spark.driver.memory" -> "2g")(),
      kindOf(Form.SQL, "spark.hadoop.hive.metastore.uris" -> "thrift://one")(),
      kindOf(Form.SQL, "spark.hadoop.hive.metastore.uris" -> "thrift://two")(),
      kindOf(Form.SQL, "spark.sql.extensions" -> "Mine")(),
      kindOf(Form.SQL)("core-site.xml" -> "simple"),
      kindOf(Form.SQL)("core-site.xml" -> "kerberos"),
      kindOf(Form.SQL)("udfs.jar" -> "a")
    )
    assertEquals(kinds.size, kinds.flatten.distinct.size)
  }

  @Test def aProgramThatBringsClassesGetsANewProcess(): Unit =
    for (form <- Seq(Form.PYTHON, Form.JAR, Form.CONNECT))
      assertEquals(None, kindOf(form)("lib.jar" -> "a"))
}
