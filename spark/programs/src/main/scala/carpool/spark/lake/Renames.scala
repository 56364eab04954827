package carpool.spark.lake

import java.io.IOException
import java.net.SocketTimeoutException
import java.util.Locale

import scala.util.Try

import carpool.spark.program.compat.RenameNote
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.catalyst.catalog._

/**
 * Keeps a managed table's rows through a rename that is killed. Hive moves a table's folder before
 * it commits the new name, and a partition's folder afterwards. In between, the metastore names a
 * folder that does not exist, and Spark reads that as empty.
 *
 * So a rename leaves a [[RenameNote]] while it runs. Whoever finds one waits for the rename to end,
 * and then moves the folder to the name that the metastore has.
 *
 * A service may go on with a rename after its client has died, and nobody can ask it whether it has.
 * So the folder is moved back only if the client saw the call end. Otherwise the table is refused for
 * as long as its folder is away.
 *
 * @param isService whether Hive runs in a service
 */
private final class Renames(
    catalog: ExternalCatalog,
    settings: => Configuration,
    isService: Boolean
) {
  private lazy val hadoop = settings

  /** Each name gets a note, because the metastore may end up with either. */
  def ofTable[T](database: String, from: String, to: String)(rename: => T): T = {
    val names = Seq(from, to).map(lower)
    notingIfPossible(rename) { rename =>
      val folder = folderOf(database)
      val movesFolder = liesIn(folder, database, names.head) &&
        names.map(name => exists(new Path(folder, name))) == Seq(true, false)
      if (!movesFolder) rename()
      else
        noted(names.map(noteIn(folder, _)), names, repairTable(database, folder)) {
          if (isService) awaitingAnswer(unansweredNote(folder, names))(rename()) else rename()
        }
    }
  }

  def ofPartition[T](
      database: String,
      name: String,
      from: TablePartitionSpec,
      to: TablePartitionSpec
  )(
      rename: => T
  ): T = notingIfPossible(rename) { rename =>
    val table = catalog.getTable(database, name)
    val values = table.partitionColumnNames.map(to)
    lazy val source = new Path(catalog.getPartition(database, name, from).location)
    if (!movesPartitions(table) || !exists(source) || foldersFor(table, values).exists(exists))
      rename()
    else noted(Seq(partitionNote(table)), s"$source" +: values, repairPartition(table))(rename())
  }

  /** A service moves folders with its own rights, so its client may be unable to leave a note. */
  private def notingIfPossible[T](rename: => T)(withNotes: (() => T) => T): T = {
    var hasBegun = false
    try withNotes { () => hasBegun = true; rename }
    catch { case _: IOException if isService && !hasBegun => rename }
  }

  /** The note stays if this process is killed, or stops waiting for the service. */
  private def awaitingAnswer[T](note: RenameNote)(rename: => T): T = {
    note.write(Nil)
    val outcome = Try(rename)
    // Hive often keeps only the text of a cause.
    val hasTimedOut = outcome.failed.toOption
      .exists(ExceptionUtils.getStackTrace(_).contains(classOf[SocketTimeoutException].getName))
    if (!hasTimedOut) note.remove()
    outcome.get
  }

  /** Call it before using a table. If it returns true, ask the metastore again. */
  def settle(table: CatalogTable): Boolean = isManaged(table) && {
    // Made from a URI, a path would keep a trailing slash, and be its own parent.
    val folder = new Path(CatalogUtils.URIToString(table.location)).getParent
    settleName(table.database, folder, table.identifier.table) ||
    movesPartitions(table) && ifNoted(partitionNote(table)) { note =>
      repairPartition(table)(note, note.read())
      note.remove()
    }
  }

  /** Call it before taking a name for free: its folder may have the only copy of another table. */
  def settleUnused(database: String, name: String): Boolean =
    catalog.databaseExists(database) && settleName(database, folderOf(database), name)

  private def settleName(database: String, folder: Path, name: String): Boolean =
    ifNoted(noteIn(folder, lower(name))) { note =>
      val names = note.read()
      val noted = names.filter(noteIn(folder, _).read() == names)
      // The unused name keeps its note, for a process that was only paused may yet commit that name.
      // Alone, that note means nothing until a table has the name.
      if (noted == names || catalog.tableExists(database, name)) {
        repairTable(database, folder)(note, names)
        for (used <- lower(name) +: noted if catalog.tableExists(database, used))
          noteIn(folder, used).remove()
        if (isService) unansweredNote(folder, names).remove()
      }
    }

  /** A statement that needs no files must work although their file system is out of reach. */
  private def ifNoted(note: => RenameNote)(settle: RenameNote => Unit): Boolean = {
    val found = Try(note).filter(_.exists).toOption
    found.foreach(it => it.locked(settle(it)))
    found.nonEmpty
  }

  private def noted[T](
      notes: Seq[RenameNote],
      words: Seq[String],
      repair: (RenameNote, Seq[String]) => Unit
  )(rename: => T): T = notes.head.locked {
    for (note <- notes) {
      repair(note, note.read()) // Another rename may have been killed while this one waited.
      note.write(words)
    }
    val outcome = Try(rename)
    // It may have failed halfway, or a reader may have taken this process for dead.
    val repaired = Try { repair(notes.head, words); notes.foreach(_.remove()) }
    outcome.flatMap(result => repaired.map(_ => result)).get
  }

  private def repairTable(
      database: String,
      folder: Path
  )(note: RenameNote, names: Seq[String]): Unit =
    for (case Seq(name, other) <- Seq(names, names.reverse) if liesIn(folder, database, name)) {
      val (home, away) = (new Path(folder, name), new Path(folder, other))
      val mayBeUnderWay = name == names.head && !exists(home) && exists(away) &&
        unansweredNote(folder, names).exists
      if (mayBeUnderWay)
        throw note.refusal(
          s"the metastore may still be at work on it, so try again later. If its service has been restarted since, move $away back to $home"
        )
      else if (!catalog.tableExists(database, other)) note.gather(home, Seq(away))
      else if (!exists(home) && exists(away))
        throw note.refusal(s"the files of $home may be in $away, whose name another table has now")
    }

  /** @param words the partition's old folder, and then its new values */
  private def repairPartition(table: CatalogTable)(note: RenameNote, words: Seq[String]): Unit =
    for {
      source <- words.headOption
      values = table.partitionColumnNames.zip(words.tail).toMap
      renamed <- catalog.getPartitionOption(table.database, table.identifier.table, values)
    } {
      val (registered, folders) = (new Path(renamed.location), foldersFor(table, words.tail))
      val home = if (hasCapitals(table)) folders.last else registered
      note.gather(home, new Path(source) +: (if (hasCapitals(table)) folders else Nil))
      if (home != registered) {
        val moved = renamed.copy(storage = renamed.storage.copy(locationUri = Some(home.toUri)))
        catalog.alterPartitions(table.database, table.identifier.table, Seq(moved))
      }
    }

  /** Hive names a partition's folder in lower case. Spark then restores the capitals, level by level. */
  private def foldersFor(table: CatalogTable, values: Seq[String]): Seq[Path] =
    (0 to values.size).map { restored =>
      val (upper, rest) = table.partitionColumnNames.splitAt(restored)
      val levels = (upper ++ rest.map(lower)).lazyZip(values).map(getPartitionPathString)
      levels.foldLeft(new Path(table.location))(new Path(_, _))
    }

  /** Hive moves only a managed table that has its usual place in its database's folder. */
  private def liesIn(folder: Path, database: String, name: String): Boolean =
    catalog.tableExists(database, name) && {
      val table = catalog.getTable(database, name)
      isManaged(table) && new Path(table.location).toUri.getPath == new Path(
        folder,
        name
      ).toUri.getPath
    }

  private def movesPartitions(table: CatalogTable) =
    isManaged(table) && table.partitionColumnNames.nonEmpty

  private def isManaged(table: CatalogTable) =
    table.tableType == CatalogTableType.MANAGED && table.storage.locationUri.nonEmpty

  private def hasCapitals(table: CatalogTable) =
    table.partitionColumnNames.exists(it => it != lower(it))
  private def partitionNote(table: CatalogTable) = noteIn(new Path(table.location), "a-partition")
  private def unansweredNote(folder: Path, names: Seq[String]) =
    noteIn(folder, names.mkString("", "-to-", "-unanswered"))
  private def noteIn(folder: Path, name: String) =
    new RenameNote(folder.getFileSystem(hadoop), folder, name)
  private def folderOf(database: String) = new Path(catalog.getDatabase(database).locationUri)
  private def exists(path: Path) = path.getFileSystem(hadoop).exists(path)
  private def lower(name: String) = name.toLowerCase(Locale.ROOT)
}
