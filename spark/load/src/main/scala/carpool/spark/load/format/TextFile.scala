package carpool.spark.load.format

import java.io.{BufferedReader, InputStream, InputStreamReader, Reader, Writer}
import java.nio.charset.{CharacterCodingException, Charset}
import java.nio.charset.StandardCharsets.{ISO_8859_1, UTF_8}

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.hadoop.io.compress.CompressionCodecFactory
import org.apache.spark.sql.execution.datasources.CodecStreams

import carpool.metadata.common.UserError
import carpool.spark.common.Failures.causes
import carpool.spark.hadoop.{BlockStream, ReadErrors}

/** A file that should hold text. Spark would replace whatever it cannot decode, and go on. */
private[load] final class TextFile(file: Path, charset: Charset, conf: Configuration) {
  import TextFile._

  private val shown = ReadErrors.shown(file.toString)

  private lazy val codec = new CompressionCodecFactory(conf).getCodec(file)

  /** Its first bytes once it is unpacked, each as one character. */
  private lazy val head = open(in => new String(in.readNBytes(HeadBytes), ISO_8859_1))

  /** Refuses an archive, or a compressed file that no codec unpacks. */
  def requireUnpacked(): Unit = {
    val byEnding = PackedEndings.find(ending => Columns.lower(file.getName).endsWith(s".$ending"))
    val unknown = byEnding.filter(_ => codec == null)
    val byContent = Signatures.collectFirst { case (kind, start) if head.startsWith(start) => kind }
    for (kind <- byContent.orElse(unknown).orElse(Option.when(isTar)("tar")))
      throw new UserError(
        s"$shown holds $kind data, not text; unpack it, or check --format. Only files that end " +
          "in .gz, .bz2, .zst, .lz4, .snappy or .deflate are unpacked as they are read"
      )
  }

  /** A missing end of the last line is the only sign that such a file was cut between two blocks. */
  def requireUncut(lineSeparator: Option[String]): Unit =
    if (BlockStream.lacksEndMark(codec, file.getFileSystem(conf).open(file))) {
      val last = open { in =>
        val (text, buffer) = (new InputStreamReader(in, charset), new Array[Char](1 << 16))
        val counts = Iterator.continually(text.read(buffer)).takeWhile(_ > 0)
        counts.foldLeft('\n')((_, count) => buffer(count - 1))
      }
      if (!s"\r\n${lineSeparator.mkString.takeRight(1)}".contains(last))
        throw new UserError(
          s"$shown ends in the middle of a line, so it may have been cut short; copy it again, or " +
            "unpack it if it is whole"
        )
    }

  /** By its byte-order mark, or by the zero bytes of its first two characters. */
  def isUtf16: Boolean = Utf16Marks.exists(head.startsWith) || Utf16Start.matches(head.take(4))

  /**
   * A line of text may hold any bytes, so it takes more than the first two to call it UTF-16: the
   * zero bytes of a first character or of a line break.
   */
  def isUtf16Text: Boolean = isUtf16 && {
    val units = head.map(char => if (char == 0) '0' else if (char == '\n') 'n' else '.').grouped(2)
    units.exists(Set("n0", "0n")) || Utf16Marks
      .exists(head.startsWith) && head.take(4).contains(0.toChar)
  }

  /** As it is typed in a shell, what all of its first lines end with, unless that is a bare newline. */
  def otherLineEnding: Option[String] = {
    val start = open(in => new String(in.readNBytes(FirstLinesBytes), ISO_8859_1))
    // The newline after a last carriage return may have been cut off.
    "\r\n|\r|\n".r.findAllIn(start.stripSuffix("\r")).distinct.toSeq match {
      case Seq("\r\n") => Some("\\r\\n")
      case Seq("\r") => Some("\\r")
      case _ => None
    }
  }

  /** Refuses a file that the charset decodes, but that is plainly in another. */
  def requireCharset(): Unit =
    if (isWide(charset)) {
      val start = new String(head.getBytes(ISO_8859_1), charset)
      if (head.length > 4 && !start.exists(_ < 128))
        throw new UserError(s"$shown is not in ${charset.name}; check --option encoding")
    } else if (isUtf16) throw new UserError(s"$shown is in UTF-16; give --option encoding=UTF-16")
    else if (charset.canEncode && charset.newEncoder.maxBytesPerChar == 1) {
      if (Try(decoding(UTF_8)(has(_ > 127, toTheEnd = true))).getOrElse(false))
        throw new UserError(
          s"$shown is in UTF-8, not ${charset.name}; load it by itself without --option encoding, " +
            "and add the other files with --append"
        )
      // These are control codes, where Windows has the euro sign and its quotation marks.
      if (charset == ISO_8859_1 && read(has(char => char >= 0x80 && char < 0xa0, toTheEnd = false)))
        throw new UserError(s"$shown is not in ISO-8859-1; give --option encoding=windows-1252")
    }

  def requireDecodable(): Unit = read(_.transferTo(Writer.nullWriter))

  /** Hands over the text without its byte-order mark, and refuses bytes that are not the charset's. */
  def read[T](consume: BufferedReader => T): T =
    try
      decoding(charset) { text =>
        text.mark(1)
        if (text.read() != ByteOrderMark) text.reset()
        consume(text)
      }
    catch {
      case e: Exception if causes(e).exists(isCodingError) =>
        throw undecodable
    }

  private def isTar = head.startsWith("ustar", TarSignatureAt) && head.contains(0.toChar)

  private def undecodable = {
    val line = open { in =>
      val lines = new BufferedReader(new InputStreamReader(in, charset)).lines.iterator.asScala
      lines.takeWhile(!_.contains(Replacement)).foldLeft(1L)((count, _) => count + 1)
    }
    new UserError(
      s"$shown, line $line: it is not in ${charset.name}; name its encoding, as in " +
        "--option encoding=windows-1252 for a file that Excel saved in western Europe or America"
    )
  }

  private def decoding[T](as: Charset)(consume: BufferedReader => T): T =
    open(in => consume(new BufferedReader(new InputStreamReader(in, as.newDecoder))))

  private def open[T](consume: InputStream => T): T =
    Using.resource(CodecStreams.createInputStream(conf, file))(consume)
}

private[load] object TextFile {
  private val HeadBytes = 512
  private val FirstLinesBytes = 64 << 10
  private val TarSignatureAt = 257
  private val ByteOrderMark = 0xfeff
  private val Replacement = 0xfffd.toChar

  private def bytes(values: Int*) = values.map(_.toChar).mkString

  private val Utf16Marks = Seq(bytes(0xff, 0xfe), bytes(0xfe, 0xff))
  private val Utf16Start = """([^\x00]\x00){2}|(\x00[^\x00]){2}""".r

  private val PackedEndings =
    Seq("xz", "lzma", "lz", "lzo", "br", "z", "zip", "7z", "rar", "tar", "tgz")

  private val Signatures = Seq(
    "gzip" -> bytes(0x1f, 0x8b),
    "compress" -> bytes(0x1f, 0x9d),
    "xz" -> (bytes(0xfd) + "7zXZ"),
    "zip" -> ("PK" + bytes(3, 4)),
    "zstd" -> bytes(0x28, 0xb5, 0x2f, 0xfd),
    "lz4" -> bytes(0x04, 0x22, 0x4d, 0x18),
    "snappy" -> (bytes(0xff, 6, 0, 0) + "sNaPpY"),
    "7z" -> ("7z" + bytes(0xbc, 0xaf)),
    "rar" -> ("Rar!" + bytes(0x1a, 7)),
    "Parquet" -> ("PAR1" + bytes(0x15)),
    "Avro" -> ("Obj" + bytes(1))
  ) ++ (1 to 9).map(level => "bzip2" -> s"BZh${level}1AY&SY")

  /** The charset that these options of Spark's reader name, if they name one. */
  def charsetOf(options: Map[String, String]): Option[Charset] =
    options.get("encoding").orElse(options.get("charset")).map { name =>
      Try(Charset.forName(name)).getOrElse {
        throw new UserError(s"unknown --option encoding=$name; write it like windows-1252")
      }
    }

  /** Whether a line feed is anything but the one byte by which Hadoop cuts lines. */
  def isWide(charset: Charset): Boolean = new String(Array[Byte]('\n'), charset) != "\n"

  private def isCodingError(failure: Throwable) = failure.isInstanceOf[CharacterCodingException]

  private def has(isWanted: Char => Boolean, toTheEnd: Boolean)(text: Reader): Boolean = {
    val buffer = new Array[Char](1 << 16)
    var isFound = false
    var count = 0
    while (count >= 0 && (toTheEnd || !isFound)) {
      var i = 0
      while (i < count && !isFound) {
        isFound = isWanted(buffer(i))
        i += 1
      }
      count = text.read(buffer)
    }
    isFound
  }
}
