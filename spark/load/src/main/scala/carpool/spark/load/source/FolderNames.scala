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

  /**
   * Releases up to 0.4.0 misread such escapes, so a table of theirs could get one value in two
   * spellings. A garbled value is no such mistake if the source really has it.
   */
  def requireNoneMisspelt(loaded: LoadedFiles, source: Source): Unit = {
    def levelsOf(partitions: Seq[String]) = partitions.flatMap(_.split('/')).toSet
    val liveLevels = levelsOf(loaded.liveFolders.map(_.path))
    val levels = levelsOf(source.files.distinctBy(_.toPath.getParent).map(source.folderOf))
    for {
      level <- levels
      misspelt = new String(level.getBytes(UTF_8), ISO_8859_1)
      if liveLevels(misspelt) && !levels(misspelt)
      name = loaded.table.get.name
    } throw new UserError(
      s"$name has $misspelt, which is how releases up to 0.4.0 misread $level, so it would get " +
        "that value in two spellings. Load the whole table again, or run " +
        s"`carpool drop $name --partition '$misspelt'` and give those folders to --append --again"
    )
  }
}
