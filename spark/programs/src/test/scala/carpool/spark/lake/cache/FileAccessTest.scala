package carpool.spark.lake.cache

import java.net.URI
import java.nio.file.attribute.PosixFilePermissions
import java.nio.file.{AccessDeniedException, Files, Path}

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FSDataInputStream, FSInputStream, Path => LakePath, RawLocalFileSystem}
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class FileAccessTest {
  @Test def aLocalFileAndItsFoldersMustBeOpenToAll(@TempDir dir: Path): Unit = {
    val access = new FileAccess(Files.createDirectory(dir.resolve("pool")), Set.empty)
    val folder = Files.createDirectory(dir.resolve("lake"))
    val file = Files.createFile(folder.resolve("part"))
    def reasonWith(ofFolder: String, ofFile: String, conf: Configuration = new Configuration) = {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString(ofFolder))
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(ofFile))
      access.whyRestricted(Seq(new LakePath(file.toUri)), Some(conf))
    }
    val kerberos = new Configuration
    kerberos.set("hadoop.security.authentication", "kerberos")

    assertEquals(None, reasonWith("rwx-----x", "rw----r--"))
    assertTrue(reasonWith("rwx-----x", "rw-r-----").get.contains("lake/part do not"))
    assertTrue(reasonWith("rwxr-x---", "rw-r--r--").get.contains("lake do not"))
    assertTrue(reasonWith("rwx-----x", "rw----r--", kerberos).get.contains("Kerberos"))
  }

  @Test def aFileCountsAsOpenOnlyOnceTheStoreHasGivenAByteOfIt(@TempDir dir: Path): Unit = {
    val file = Files.writeString(dir.resolve("part"), "rows")
    val conf = new Configuration
    conf.set("fs.refusing.impl", classOf[RefusingStore].getName)

    assertThrows(
      classOf[AccessDeniedException],
      () => FileAccess.open(new LakePath(s"refusing:$file"), 4, conf)
    )
  }

  @Test def anObjectStoreMustBeOpenedWithThePoolsCredentials(@TempDir dir: Path): Unit = {
    val objects = Seq(new LakePath("s3a://lake/part"))
    def isRestricted(variables: Set[String], settings: (String, String)*) = {
      val conf = new Configuration
      settings.foreach { case (key, value) => conf.set(key, value) }
      new FileAccess(dir, variables).whyRestricted(objects, Some(conf)).nonEmpty
    }

    assertFalse(isRestricted(Set("DAY"), "fs.s3a.connection.maximum" -> "9"))
    assertTrue(isRestricted(Set("AWS_PROFILE")))
    assertTrue(isRestricted(Set.empty, "fs.s3a.bucket.lake.secret.key" -> "x"))
    assertTrue(isRestricted(Set.empty, "fs.s3a.assumed.role.arn" -> "x"))
    assertTrue(new FileAccess(dir, Set.empty).whyRestricted(objects, None).nonEmpty)
  }
}

/** Like S3 for a user who may not use an object's key: it gives the status, and refuses the first read. */
final class RefusingStore extends RawLocalFileSystem {
  override def getUri: URI = URI.create("refusing:///")

  override def open(path: LakePath, bufferBytes: Int): FSDataInputStream =
    new FSDataInputStream(new FSInputStream {
      override def read(): Int = throw new AccessDeniedException(s"$path")
      override def seek(position: Long): Unit = ()
      override def getPos: Long = 0
      override def seekToNewSource(position: Long): Boolean = false
    })
}
