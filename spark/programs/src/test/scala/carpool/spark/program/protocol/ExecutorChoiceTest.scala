package carpool.spark.program.protocol

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.jobs.ApplicationSpec
import carpool.metadata.jobs.ApplicationSpec.Form
import carpool.metadata.spec.StoredFile
import org.apache.hadoop.conf.Configuration
import org.apache.spark.carpool.JvmState
import org.apache.spark.scheduler.carpool.ExecutorNeed
import org.apache.spark.sql.catalyst.expressions.{CallMethodViaReflection, Literal}
import org.apache.spark.util.SerializableConfiguration
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals}
import org.junit.jupiter.api.Test

class ExecutorChoiceTest {
  private val Iceberg = "iceberg-spark-runtime-4.1_2.13-1.11.0.jar"
  private val Plain = ExecutorChoice.Facts(stateOf(), Set.empty, NodeJars(Nil), Nil, "context")

  private def choice(run: Long, form: Form, files: String*) = {
    val stored =
      files.map(it => new StoredFile(it, Digest.of(it.getBytes), 1, 0, java.util.List.of()))
    val spec = new ApplicationSpec(form, "main", java.util.List.of(), "python", "/")
    new ExecutorChoice(spec.toJob(s"job$run", java.util.Map.of()).withFiles(stored.asJava), run)
  }

  private def kindOf(stage: ExecutorChoice.Facts, form: Form, files: String*) =
    choice(1, form, files: _*).of(stage, 0).map(_.kind)

  private def stateOf(parts: AnyRef*): JvmState = {
    val finder = new JvmState.Finder(Set(getClass.getClassLoader))
    parts.foreach(finder.meet)
    finder.found
  }

  private def hadoop(settings: (String, String)*) = {
    val all = new Configuration
    settings.foreach { case (key, value) => all.set(key, value) }
    new SerializableConfiguration(all)
  }

  @Test def pythonAndScriptsWithoutJarsStayInTheResidentExecutors(): Unit = {
    val stage = Plain.copy(jvmState = stateOf(hadoop("fs.defaultFS" -> "hdfs://lake"), Literal(1)))
    assertEquals(None, kindOf(stage, Form.PYTHON, "main.py", "rates.txt", "core-site.xml"))
    assertEquals(None, kindOf(stage, Form.SQL))
  }

  @Test def codeOfUnknownOriginGetsItsOwnExecutors(): Unit = {
    val calling = Plain.copy(jvmState = stateOf(CallMethodViaReflection(Nil)))
    val kinds = Seq(
      kindOf(Plain, Form.SQL, Iceberg, "delta-report.jar"),
      kindOf(Plain.copy(addedFiles = Set("udfs.jar")), Form.PYTHON),
      kindOf(Plain.copy(jvmState = stateOf("rowvalidationxsdpath")), Form.PYTHON),
      kindOf(calling, Form.SQL, Iceberg)
    )
    assertEquals(kinds.map(_ => Some(ExecutorNeed.Script)), kinds)
    assertEquals(Some(ExecutorNeed.Jar), kindOf(Plain, Form.JAR, Iceberg))
    assertEquals(Some(ExecutorNeed.Jar), kindOf(Plain, Form.PYTHON, "Udf.class"))
  }

  @Test def ownExecutorsServeOneWorkspaceOfOneTryFromThenOn(): Unit = {
    val withJar = Plain.copy(addedFiles = Set("udfs.jar"))
    val one = choice(1, Form.PYTHON)
    val own = one.of(withJar, 0)
    assertEquals((own, None), (one.of(Plain, 0), one.of(Plain, 1)))
    assertNotEquals(own.get.set, one.of(withJar, 1).get.set)
    assertNotEquals(own.get.set, choice(2, Form.PYTHON).of(withJar, 0).get.set)
  }

  @Test def jobsShareLibrariesOnlyIfTheirJarsAndLastingSettingsAreEqual(): Unit = {
    def setOf(stage: ExecutorChoice.Facts, files: String*) =
      choice(2, Form.PYTHON, files: _*).of(stage, 7).get.set
    def having(key: String) = Plain.copy(settings = Seq(key -> "true"))
    val first = choice(1, Form.SQL, Iceberg).of(Plain, 0).get.set

    assertEquals(first, setOf(having("spark.sql.ansi.enabled"), "main.py", Iceberg))
    val others = Seq(
      setOf(having("spark.sql.catalog.lake.cache-enabled"), Iceberg),
      setOf(having("spark.carpool.jvmTimeZone"), Iceberg),
      setOf(having("spark.carpool.jvmTimeZone")),
      setOf(Plain, Iceberg, "core-site.xml"),
      setOf(Plain, Iceberg.replace("11", "12")),
      setOf(Plain.copy(jvmState = stateOf(hadoop("orc.key.provider" -> "memory"))), Iceberg),
      setOf(Plain.copy(jvmState = stateOf(hadoop("io.serializations" -> "Other"))))
    )
    assertEquals(first +: others, (first +: others).distinct)
  }
}
