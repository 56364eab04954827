package carpool.spark.load

import java.util.concurrent.CompletableFuture

import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path

import carpool.metadata.common.{Names, UnavailableException, UserError}
import carpool.spark.common.Failures
import carpool.spark.hadoop.{FileSystems, ReadErrors}
import carpool.spark.load.format.Units
import carpool.spark.load.source.Listing

/** `carpool load --all FOLDER`, which loads each folder in it as the table of its name. */
private[load] object AllTables {
  val AnyName = "*"

  /**
   * A table that is refused does not stop the others. The error at the end names all that were.
   *
   * @param requests one for [[AnyName]], and then one for each table that has options of its own.
   *   Their path is the folder.
   */
  def load(requests: Seq[LoadRequest], conf: Configuration)(
      loadTable: (LoadRequest, Turn) => Unit
  ): Unit = {
    def refusalOf(folder: Path, turn: Turn) =
      try {
        val name = Names.table(folder.getName)
        val request = requests.find(_.table == name).getOrElse(requests.head)
        loadTable(request.copy(table = name, path = folder.toString), turn)
        None
      } catch {
        case e: UserError if !e.isInstanceOf[UnavailableException] =>
          Some(s"\n  ${nameOf(folder)}: ${Failures.explain(e)}")
      } finally turn.await()

    val none = CompletableFuture.completedFuture(Vector.empty[String])
    val refused =
      Turn.resultOf(foldersIn(requests.head.path, conf).foldLeft(none) { (earlier, folder) =>
        val turn = new Turn(earlier)
        val refusals = CompletableFuture.supplyAsync(
          () => {
            val own = refusalOf(folder, turn)
            earlier.join() ++ own
          },
          new Thread(_, "carpool-table").start()
        )
        Turn.resultOf(CompletableFuture.anyOf(turn.isEncoded, refusals))
        refusals
      })
    if (refused.nonEmpty)
      throw new UserError(s"these tables were not loaded:${refused.mkString}")
  }

  /** The name of its table, or its own if no table can have that. */
  private def nameOf(folder: Path): String =
    Try(Names.table(folder.getName)).getOrElse(folder.getName)

  private def foldersIn(folder: String, conf: Configuration): Seq[Path] = {
    val entries = FileSystems.explaining("open", folder) {
      val path = new Path(folder)
      path.getFileSystem(conf).listStatus(path).toSeq
    }
    val (folders, files) =
      entries.filterNot(Listing.isHidden).partition(_.isDirectory)
    if (folders.isEmpty)
      throw new UserError(
        s"${ReadErrors.shown(folder)} has no folder to load as a table; check the path"
      )
    val tables = folders.map(_.getPath).groupBy(nameOf)
    for ((name, paths) <- tables if paths.size > 1)
      throw new UserError(s"${Units.listedPaths(paths)} would both be the table $name; rename one")
    if (files.nonEmpty)
      println(s"passed over ${Units.listedPaths(files.map(_.getPath))}: --all loads only folders")
    folders.map(_.getPath).sortBy(nameOf)
  }
}
