package carpool.spark.program.protocol

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, InputStream, OutputStream}

import scala.util.{Random, Try}

import carpool.link.MalformedException
import org.assertj.core.api.Assertions.{assertThat, assertThatThrownBy}
import org.junit.jupiter.api.Assertions.assertInstanceOf
import org.junit.jupiter.api.Test

class ChannelTest {
  private def sent(message: AnyRef): Array[Byte] = {
    val bytes = new ByteArrayOutputStream
    new Channel(InputStream.nullInputStream, bytes).send(7, message)
    bytes.toByteArray
  }

  private def received(bytes: Array[Byte]) =
    new Channel(new ByteArrayInputStream(bytes), OutputStream.nullOutputStream).receive()

  @Test def aMessageArrivesWithItsNumber(): Unit = {
    val request = Request.Publish(3, "out")
    assertThat[AnyRef](received(sent(request))).isEqualTo(Some(7L -> request))
  }

  @Test def aClassOfTheProgramsOwnIsNeverOpened(): Unit =
    assertThatThrownBy(() => received(sent(Some(new java.io.File("x")))))
      .isInstanceOf(classOf[MalformedException])

  @Test def damagedBytesRaiseNothingButTheDeclaredException(): Unit = {
    val random = new Random(1)
    val whole = sent(Request.Print(random.nextBytes(50)))
    (1 to 2000).foreach { _ =>
      // Past the number and the length's first bytes, or most tries would only allocate.
      val damaged = whole.updated(random.between(10, whole.length), random.nextInt().toByte)
      Try(received(damaged)).failed.foreach { failure =>
        assertInstanceOf(classOf[MalformedException], failure)
      }
    }
  }
}
