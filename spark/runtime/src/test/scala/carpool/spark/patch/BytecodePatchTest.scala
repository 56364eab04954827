package carpool.spark.patch

import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import javassist.{ClassPool, CtBehavior}
import javassist.bytecode.InstructionPrinter
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class BytecodePatchTest {
  private val classes = new ClassPool(true)

  /** Programs bring Delta Lake themselves, so only the system tests have it. */
  private val onClassPath = BytecodePatch.all.filterNot(_.className.contains(".delta."))

  @Test def everyPatchFindsItsMethods(): Unit =
    assertEquals(Nil, onClassPath.filter(codeOf(_).isEmpty).map(_.className))

  /** The JDK is left out, because Carpool runs on several. */
  @Test def thePatchedMethodsAreThoseThatThePatchesWereWrittenFor(): Unit = {
    val found = for {
      patch <- onClassPath if !patch.className.matches("(javax?|sun)[.].*")
      code <- codeOf(patch)
    } yield s"${code.getLongName.replaceAll("""(?<=[(,])[\w.]+\.""", "")} ${digestOf(code)}"
    val now = Files.write(Path.of("target/patched-methods.txt"), found.sorted.asJava)
    val reviewed = Path.of("src/test/resources/patched-methods.txt")

    val before = Files.readAllLines(reviewed).asScala.toSeq
    assertEquals(
      before.diff(found).mkString("\n"),
      found.diff(before).mkString("\n"),
      s"Check that the patches of these methods are still right, and then copy $now to $reviewed"
    )
  }

  private def codeOf(patch: BytecodePatch) = patch.codeIn(classes.get(patch.className))

  /** Covers the method's lambdas too, and leaves out the positions of constants in its class. */
  private def digestOf(member: CtBehavior): String = {
    val lambdas = member.getDeclaringClass.getDeclaredMethods
      .filter(_.getName.startsWith(s"$$anonfun$$${member.getName}$$"))
    val text = (member +: lambdas.toSeq.sortBy(_.getName)).flatMap(instructionsOf).mkString("\n")
    Digest.of(text.replaceAll("""(#|invokedynamic )\d+""", "").getBytes(UTF_8)).hex.take(12)
  }

  private def instructionsOf(member: CtBehavior): Seq[String] = {
    val (code, constants) =
      (member.getMethodInfo.getCodeAttribute.iterator, member.getMethodInfo.getConstPool)
    Iterator
      .continually(code)
      .takeWhile(_.hasNext)
      .map(it => InstructionPrinter.instructionString(it, it.next(), constants))
      .toSeq
  }
}
