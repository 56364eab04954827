package carpool.spark.commit

import java.nio.file.{Files, Path}
import java.nio.file.attribute.PosixFilePermissions

import carpool.spark.commit.SavedFolder._
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Saves that meet the permissions of local folders. They run in a JVM that cannot override those. */
class RestrictedFolderTest {
  @Test def savesNeedNoRightToListTheirBaseOrToDeleteOldFiles(@TempDir dir: Path): Unit = {
    val rights = "-dac_override,-dac_read_search"
    val isRoot = Files.getAttribute(dir, "unix:uid") == Int.box(0)
    val wrapper =
      if (isRoot) Seq("setpriv", s"--bounding-set=$rights", s"--inh-caps=$rights") else Nil
    val jvm = Seq(s"${sys.props("java.home")}/bin/java", "-cp", sys.props("java.class.path"))
    val command = wrapper ++ jvm ++ Seq(getClass.getName, s"$dir")
    val process = new ProcessBuilder(command: _*).redirectErrorStream(true).start()
    val printed = new String(process.getInputStream.readAllBytes)
    assertEquals(0, process.waitFor(), printed)
  }
}

object RestrictedFolderTest {
  def main(args: Array[String]): Unit = {
    val dir = Path.of(args(0))
    for (save <- Creations) inADropBox(dir.resolve(s"new, $save"), Map.empty, save, _.getParent)
    for (save <- Changes) inADropBox(dir.resolve(s"below, $save"), Old, save, _.getParent)
    for (save <- Seq(Append, Dynamic)) inADropBox(dir.resolve(s"in, $save"), Old, save, identity)

    val folder = new SavedFolder(dir.resolve("undeletable"), Old)
    allow(folder.out.resolve("day=2"), "r-x")
    for (id <- Seq("first", "second")) new folder.Job().write(Overwrite, id)
    assertEquals(Overwrite.files("second"), folder.visible)
  }

  /** @param box finds the folder that may be written but not listed, given `out` */
  private def inADropBox(dir: Path, before: Tree, save: Save, box: Path => Path): Unit = {
    val folder = new SavedFolder(dir, before)
    val restricted = box(folder.out)
    allow(restricted, "-wx")
    assertFalse(Files.isReadable(restricted))
    new folder.Job().write(save, "first")
    allow(restricted, "rwx")
    assertEquals(save.after(before, "first").get, folder.visible, s"$dir")
    assertEquals(Set.empty, folder.hidden, s"$dir")
  }

  private def allow(folder: Path, rights: String): Unit =
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString(rights * 3))
}
