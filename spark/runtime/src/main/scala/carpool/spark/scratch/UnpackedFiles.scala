package carpool.spark.scratch

import java.io.{BufferedInputStream, ByteArrayInputStream, InputStream}
import java.nio.file.{Files, Path}
import java.nio.file.attribute.FileTime

import scala.collection.concurrent.TrieMap
import scala.util.Using

import carpool.link.Digest

/**
 * Files that were written for a job's own code, which reads them without any check. So they are
 * verified after that code has run, and before its results count. Thread-safe.
 *
 * The code may itself delete or rewrite such a file, and then its modification time shows that. But
 * a file that was only cut short, or has one other byte, is always taken to be damaged.
 */
final class UnpackedFiles {
  import UnpackedFiles._

  private val files = TrieMap.empty[Path, Written]

  /** @param again gives the same bytes once more, so that they need not stay in memory */
  def add(file: Path, bytes: Array[Byte], again: () => Array[Byte]): Unit = {
    // The file system's clock is coarse, and a script may write within the same tick.
    val earlier = FileTime.fromMillis(Files.getLastModifiedTime(file).toMillis - 1000)
    Files.setLastModifiedTime(file, earlier)
    files(file) = new Written(Digest.of(bytes), Files.getLastModifiedTime(file), again)
  }

  /** Reads them all, and throws [[DamagedFileException]] if one is damaged. */
  def verify(): Unit =
    for ((file, written) <- files if Files.isRegularFile(file) && Files.isReadable(file)) {
      if (Digest.of(file) != written.digest) {
        if (
          Files.getLastModifiedTime(file) == written.time || looksDamaged(
            file,
            new ByteArrayInputStream(written.again())
          )
        )
          throw new DamagedFileException(
            s"${file.getFileName} is not as it was shipped. If the job changes it, let it work on a copy"
          )
        files.remove(file)
      }
    }
}

object UnpackedFiles {
  private final class Written(val digest: Digest, val time: FileTime, val again: () => Array[Byte])

  /** Whether the file is the original with one other byte, or is only a beginning of it. */
  def looksDamaged(file: Path, original: InputStream): Boolean =
    Using.resources(
      new BufferedInputStream(Files.newInputStream(file)),
      new BufferedInputStream(original)
    ) { (found, expected) =>
      var (ours, theirs, differences) = (found.read(), expected.read(), 0)
      while (ours >= 0 && theirs >= 0 && differences < 2) {
        if (ours != theirs) differences += 1
        ours = found.read()
        theirs = expected.read()
      }
      ours < 0 && differences == (if (theirs < 0) 1 else 0)
    }
}
