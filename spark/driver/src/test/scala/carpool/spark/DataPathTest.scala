package carpool.spark

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.commit.HadoopWrites
import carpool.spark.patch.Interception
import javassist.{ClassPool, CtClass}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

/** Reads the classes of all Spark modules, which have been compiled when the last one's tests run. */
class DataPathTest {
  private val classes = new ClassPool(true)

  @Test def theDataPathUsesNoClassThatPatches(): Unit = {
    val dataPath =
      "columnar operators output plan scratch sort stage stream task window".split(' ').toSet
    val agent = outermost(Interception.getClass.getName)
    val uses = ownClasses.groupMapReduce(it => outermost(it.getName))(
      _.getRefClasses.asScala.map(outermost).toSet
    )(_ ++ _)
    val patching = uses.keySet.filter(uses(_)(agent))
    val onDataPath = uses.keySet.filter(_.split('.').exists(dataPath))

    assertTrue(patching(outermost(HadoopWrites.getClass.getName)))
    assertEquals(dataPath, onDataPath.flatMap(_.split('.')) & dataPath)
    assertEquals(
      Set.empty,
      for (user <- onDataPath; used <- uses(user) & patching) yield user -> used
    )
  }

  private def outermost(className: String) = className.takeWhile(_ != '$')

  private def ownClasses: Seq[CtClass] =
    for {
      module <- Path.of("..").toFile.listFiles.toSeq.map(_.toPath)
      if Files.exists(module.resolve("src"))
      file <- Using.resource(Files.walk(module.resolve("target/classes")))(_.toList.asScala)
      if file.toString.endsWith(".class")
    } yield Using.resource(Files.newInputStream(file))(classes.makeClass(_))
}
