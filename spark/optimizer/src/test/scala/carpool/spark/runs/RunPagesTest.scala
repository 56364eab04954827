package carpool.spark.runs

import java.nio.file.Path

import scala.concurrent.duration._
import scala.util.Using

import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test

class RunPagesTest {
  import RunPages.PageBytes

  private var roomPages = 4
  private val pages = new RunPages(() => roomPages.toLong * PageBytes, maxIdle = 1.hour)

  @Test def laterTasksReadNothingFromTheDisk(): Unit =
    assertEquals(Seq(3, 0, 0), Seq(read("a", 3), read("a", 3), read("a", 3, mayAdd = false)))

  @Test def aTaskThatIsAloneKeepsNothing(): Unit = {
    read("a", 3, mayAdd = false)
    assertEquals(0, pages.bytes)
  }

  @Test def theLastPartitionMakesWayForTheNext(): Unit =
    assertEquals(Seq(3, 3, 0, 3), Seq("a", "b", "b", "a").map(read(_, 3)))

  @Test def aPartitionThatIsTooLargeKeepsItsFirstPages(): Unit =
    assertEquals(Seq(6, 2, 2), Seq.fill(3)(read("a", 6)))

  @Test def memoryIsGivenBackEvenWhileAFileIsOpen(): Unit =
    Using.resource(pages.open(Path.of("a"), 3L * PageBytes, mayAdd = true)) { _ =>
      read("a", 3)
      pages.shrink()
      assertEquals(3L * PageBytes, pages.bytes)
      roomPages = 1
      pages.shrink()
      assertEquals(0, pages.bytes)
    }

  @Test def aFileThatWasFoundDamagedIsReadAfresh(): Unit = {
    read("a", 3)
    pages.forget(Path.of("a"))
    assertEquals(3, read("a", 3))
  }

  /** Reads a whole file, and gives how many of its pages came from the disk. */
  private def read(name: String, count: Int, mayAdd: Boolean = true): Int =
    Using.resource(pages.open(Path.of(name), count.toLong * PageBytes, mayAdd)) { reader =>
      (0 until count).count { index =>
        var isRead = false
        val page = reader.pageAt(index.toLong * PageBytes + 5) { (start, size) =>
          isRead = true
          Array.fill(size)((name.head + start / PageBytes).toByte)
        }
        for ((start, bytes) <- page)
          assertEquals((index.toLong * PageBytes, name.head + index), (start, bytes.last.toInt))
        isRead || page.isEmpty
      }
    }
}
