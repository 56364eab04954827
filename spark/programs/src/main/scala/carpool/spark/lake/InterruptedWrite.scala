package carpool.spark.lake

import java.util.UUID

import carpool.metadata.common.UserError
import carpool.spark.commit.{StagingFolder, WriteRecorder}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.unescapePathName
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTablePartition, CatalogTableType}
import org.apache.spark.sql.classic.SparkSession

/**
 * One table that a script's interrupted statement was writing. Spark puts the files in place first,
 * and registers their partitions afterwards. In between, the table looks as if the statement had no
 * effect, but a repeat would double its rows, and a skip would lose them.
 *
 * @param mark is in the name of each file of that statement, and of no other
 */
private final class InterruptedWrite(
    session: SparkSession,
    table: CatalogTable,
    statement: Int,
    mark: String,
    val isAppend: Boolean
) {
  private val catalog = session.sessionState.catalog
  private val fs = new Path(table.location).getFileSystem(session.sessionState.newHadoopConf())
  private val root = fs.makeQualified(new Path(table.location))

  /**
   * Makes a query of the table show the statement's files, unless a repeat may still replace them.
   * Hive may have moved only some of them, and `IF NOT EXISTS` would accept that partition.
   *
   * Only in a managed table do files prove that nobody has dropped their partition. In any other, the
   * user must say what becomes of them.
   */
  def settle(recorder: WriteRecorder, confirmed: Int): Unit = {
    val filesStay = isAppend || statement < confirmed
    StagingFolder.settleEarlierWrites(recorder, fs, root)
    if (filesStay && table.partitionColumnNames.nonEmpty && table.tracksPartitionsInCatalog) {
      val known = Places.pathsOf(catalog.listPartitions(table.identifier).map(_.location))
      val missing = for {
        (values, folder) <- folders
        if !Places.pathsOf(Seq(folder.toUri)).subsetOf(known) && filesIn(folder).nonEmpty
      } yield CatalogTablePartition(values, table.storage.copy(locationUri = Some(folder.toUri)))
      if (table.tableType != CatalogTableType.MANAGED)
        for (first <- missing.headOption if statement < confirmed) {
          val file = filesIn(new Path(first.location)).head
          throw new UserError(
            s"statement ${statement + 1} was skipped, but its table lacks some of its rows. " +
              s"${UnregisteredFiles.advice(table, first.spec, file)} Then retry without --done."
          )
        }
      else if (missing.nonEmpty) recorder.asPartOfAWrite {
        catalog.createPartitions(table.identifier, missing, ignoreIfExists = true)
      }
    }
    catalog.refreshTable(table.identifier)
  }

  /** One of the statement's files, if the table still has any. */
  def remainingFile: Option[Path] = folders.iterator.flatMap(it => filesIn(it._2)).nextOption()

  /** Each folder that has the path of a partition, with its values. Or else the table's own. */
  private lazy val folders: Seq[(Map[String, String], Path)] = {
    val top = Seq(Map.empty[String, String] -> root).filter(_ => fs.exists(root))
    table.partitionColumnNames.foldLeft(top) { (parents, column) =>
      for {
        (values, parent) <- parents
        child <- fs.listStatus(parent).toSeq if child.isDirectory
        (name, value) = child.getPath.getName.span(_ != '=')
        if unescapePathName(name).equalsIgnoreCase(column)
      } yield values.updated(column, unescapePathName(value.drop(1))) -> child.getPath
    }
  }

  private def filesIn(folder: Path): Seq[Path] =
    fs.listStatus(folder).toSeq.map(_.getPath).filter { file =>
      file.getName.contains(mark) && StagingFolder.isDataFile(file.getName)
    }
}

private object InterruptedWrite {

  /** Runs a script's statement, and has its files marked. */
  def marking[T](recorder: WriteRecorder)(statement: => T): T = {
    recorder.statementMark = UUID.randomUUID.toString.slice(13, 26)
    try statement
    finally recorder.statementMark = ""
  }

  /** Records that the running statement will write to the table. Its confirmation forgets that. */
  def expect(table: CatalogTable, isAppend: Boolean): Unit =
    for (recorder <- WriteRecorder.current if recorder.statementMark.nonEmpty) {
      val values = Seq(table.database, table.identifier.table, recorder.fileMark, s"$isAppend")
      Memo.add(recorder, Memo.Target, values)
    }

  /** Those among the memos whose tables still exist. */
  def in(memos: Seq[Memo], session: SparkSession): Seq[InterruptedWrite] = {
    val catalog = session.sessionState.catalog
    for {
      case Memo(at, Memo.Target, Seq(database, table, mark, isAppend)) <- memos
      name = TableIdentifier(table, Some(database)) if catalog.tableExists(name)
    } yield new InterruptedWrite(
      session,
      catalog.getTableMetadata(name),
      at,
      mark,
      isAppend.toBoolean
    )
  }
}
