package carpool.spark.clock

import java.io.{ByteArrayInputStream, DataInputStream}
import java.nio.charset.StandardCharsets.ISO_8859_1
import java.nio.file.{Files, Path}
import java.util.zip.ZipFile

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.jobs.ApplicationSpec
import javassist.bytecode.{ClassFile, ConstPool}

/** A program's own code as text, in which to look for calls. What the nodes have installed is not in it. */
object ProgramCode {

  /**
   * Of a Python program, that is all its shipped modules. A jar may hold libraries too, so its own
   * classes are those whose package begins with the same two words as that of the main class.
   */
  def of(spec: ApplicationSpec, files: Seq[Path]): Iterator[String] =
    if (spec.form == ApplicationSpec.Form.JAR) {
      val prefix = spec.main.split('.').init.take(2).map(_ + "/").mkString
      def isOwn(name: String) = name.endsWith(".class") &&
        (if (prefix.isEmpty) !name.contains('/') else name.startsWith(prefix))
      named(files, ".jar").flatMap(entries(_, isOwn)).map(constantsOf)
    } else
      (named(files, ".py").map(Files.readAllBytes) ++
        named(files, ".zip", ".egg", ".whl").flatMap(entries(_, _.endsWith(".py"))))
        .map(new String(_, ISO_8859_1))

  private def named(files: Seq[Path], endings: String*): Iterator[Path] =
    files.iterator.filter(file => Files.isRegularFile(file) && endings.exists(s"$file".endsWith))

  private def entries(archive: Path, isWanted: String => Boolean): Seq[Array[Byte]] =
    try
      Using.resource(new ZipFile(archive.toFile)) { zip =>
        val wanted = zip.entries.asScala.filter(it => isWanted(it.getName))
        wanted.map(it => Using.resource(zip.getInputStream(it))(_.readAllBytes())).toVector
      }
    catch { case _: java.util.zip.ZipException => Nil } // No code can be loaded from it either.

  /** Its strings, and each method that it calls, as in `java.time.Instant.now()Ljava/time/Instant;`. */
  private def constantsOf(bytes: Array[Byte]): String = {
    val pool = new ClassFile(new DataInputStream(new ByteArrayInputStream(bytes))).getConstPool
    (1 until pool.getSize)
      .collect {
        case at if pool.getTag(at) == ConstPool.CONST_String => pool.getStringInfo(at)
        case at if pool.getTag(at) == ConstPool.CONST_Methodref =>
          s"${pool.getMethodrefClassName(at)}.${pool.getMethodrefName(at)}${pool.getMethodrefType(at)}"
      }
      .mkString("\n")
  }
}
