package carpool.spark.lake.cache

import java.nio.file.attribute.PosixFilePermissions
import java.nio.file.{Files, Path}

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => LakePath}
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
