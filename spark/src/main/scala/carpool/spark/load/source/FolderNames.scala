package carpool.spark.load.source

import java.nio.ByteBuffer
import java.nio.charset.CharacterCodingException
import java.nio.charset.StandardCharsets.{ISO_8859_1, UTF_8}
import java.util.HexFormat

import scala.util.matching.Regex

import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.unescapePathName

import carpool.metadata.common.UserError

/**
 * Reads the escapes in the names of `key=value` folders. Spark and Hive escape nothing above `%7F`.
 * Arrow, pandas and DuckDB escape the bytes of UTF-8, of which Spark would make a character each.
 */
private[load] object FolderNames {
  private val HighBytes = "(%[89a-fA-F][0-9a-fA-F])+".r

  /** The text that a key or a value stands for. */
  def decode(name: String): String = unescapePathName(asSparkWritesIt(name))

  /** @throws UserError if its escapes are not UTF-8 */
  def asSparkWritesIt(name: String): String = HighBytes.replaceAllIn(
    name,
    run =>
      try {
        val bytes = ByteBuffer.wrap(HexFormat.of.parseHex(run.matched.replace("%", "")))
        Regex.quoteReplacement(UTF_8.newDecoder.decode(bytes).toString)
      } catch {
        case _: CharacterCodingException =>
          throw new UserError(
            s"the folder name '$name' has '${run.matched}', which is not the escape of a " +
              "character in UTF-8; rename it, with %25 for a percent sign"
          )
      }
  )

  /** Releases up to 0.4.0 misread such escapes, so a table of theirs could get a partition twice. */
  def requireNoneMisspelt(loaded: LoadedFiles, source: Source): Unit = {
    val live = loaded.liveFolders.map(_.path).toSet
    val partitions = source.files.distinctBy(_.toPath.getParent).map(source.folderOf).toSet
    for {
      partition <- partitions
      misspelt = new String(partition.getBytes(UTF_8), ISO_8859_1)
      if live(misspelt) && !partitions(misspelt)
    } throw new UserError(
      s"an earlier release loaded $partition into ${loaded.table.get.name} as $misspelt. Load " +
        "the whole table again, or drop that partition and give its folder to --append --again"
    )
  }
}
