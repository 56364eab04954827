package carpool.spark.program.compat

import java.io.{ByteArrayInputStream, ByteArrayOutputStream}
import java.nio.file.Path

import scala.util.Using

import carpool.metadata.common.UserError
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test

class WholeObjectsTest {
  private val (writer, reader) = (new Process, new Process)

  @Test def aConstantIsTheReadersOwnWhereverTheProgramKeepsIt(): Unit = {
    val cached = writer.write(writer.call("constants"))
    for (process <- Seq(writer, reader))
      process.call("constants").zip(process.read(cached)).foreach { case (own, read) =>
        assertSame(own, read)
      }
  }

  @Test def anObjectThatOnlyEqualsAConstantDoesNotBecomeIt(): Unit = {
    val constants = writer.call("constants")
    for (read <- writer.read(writer.write(writer.call("lookalikes"))))
      assertFalse(constants.exists(_ eq read), s"$read")
  }

  @Test def everyProcessWritesTheSameBytes(): Unit = assertArrayEquals(
    writer.write(writer.call("constants")),
    reader.write(reader.call("constants"))
  )

  @Test def aConstantThatTwoClassesKeepHasTheNameOfTheOneThatMadeIt(): Unit = {
    val withoutTheAlias = reader.write(reader.call("gram"))
    for (process <- Seq.fill(20)(new Process))
      assertArrayEquals(withoutTheAlias, process.write(process.call("byDefault")))
  }

  @Test def aMemberOfATableThatIsFilledOnUseIsCopied(): Unit =
    assertNotNull(reader.read(writer.write(writer.call("madeOnFirstUse"))).head)

  @Test def aConstantThatATaskHasChangedIsRefusedWhereItDiffers(): Unit = {
    val cached = writer.write(writer.call("used"))
    assertSame(writer.call("used").head, writer.read(cached).head)
    val refusal = assertThrows(classOf[UserError], () => reader.read(cached))
    assertTrue(refusal.getMessage.contains("Units.GRAM, which has another state"))
  }

  @Test def aSingletonThatWasNeverSetUpDoesNotPassForOneThatWas(): Unit =
    for (method <- Seq("setUpTariff", "setUpBlocklist")) {
      val cached = writer.write(writer.call(method))
      assertThrows(classOf[UserError], () => reader.read(cached))
      assertSame(reader.call(method).head, reader.read(cached).head)
    }

  @Test def aValueThatDiffersBetweenProcessesStaysTheWriters(): Unit = {
    val values = writer.call("ofThisProcess")
    assertEquals(writer.describe(values), reader.describe(reader.read(writer.write(values))))
  }

  /** It has static fields of its own. */
  private final class Process {
    private val loader = new ProgramClassLoader(
      Seq(classOf[Weights].getProtectionDomain.getCodeSource.getLocation),
      new ClassLoader(getClass.getClassLoader) {
        override def loadClass(name: String, resolve: Boolean): Class[_] =
          if (name.startsWith(classOf[Weights].getName)) throw new ClassNotFoundException(name)
          else super.loadClass(name, resolve)
      },
      Nil,
      Path.of(".")
    )
    private val program = loader.loadClass(classOf[Weights].getName)

    def call(method: String): Array[AnyRef] =
      program.getMethod(method).invoke(null).asInstanceOf[Array[AnyRef]]

    def describe(values: Array[AnyRef]): AnyRef =
      program.getMethod("describe", values.getClass).invoke(null, values: AnyRef)

    def write(record: Array[AnyRef]): Array[Byte] = within {
      val bytes = new ByteArrayOutputStream
      Using.resource(WholeObjects.writer(bytes))(_.writeObject(record))
      bytes.toByteArray
    }

    def read(bytes: Array[Byte]): Array[AnyRef] =
      within(WholeObjects.reader(new ByteArrayInputStream(bytes)).readObject[Array[AnyRef]]())

    private def within[T](body: => T): T = {
      val (thread, before) = (Thread.currentThread, Thread.currentThread.getContextClassLoader)
      thread.setContextClassLoader(loader)
      try body
      finally thread.setContextClassLoader(before)
    }
  }
}
