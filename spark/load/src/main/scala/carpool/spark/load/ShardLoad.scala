package carpool.spark.load

import java.util.{Locale, UUID}

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.types.{DataType, StructType}

import carpool.coding.{Cut, Layout, Reshaping, Shards}
import carpool.metadata.Pool
import carpool.metadata.catalog.{
  LoadRecord,
  Segment,
  Shard,
  ShardBasis,
  ShardFiles,
  ShardMerger,
  ShardedLoad
}
import carpool.metadata.catalog.ShardedLoad.Cutting
import carpool.metadata.common.UserError
import carpool.node.client.Uploader
import carpool.node.process.ParentCommand
import carpool.node.repair.Rebalancer
import carpool.spark.load.format.{ParquetSource, Units}
import carpool.spark.load.source.{Source, Survey}

/**
 * One `carpool load --shard`. It stores its own files as one stretch of the load's chunks, and
 * completes the load if no other shard is missing. It can be repeated at any point.
 */
final class ShardLoad(request: LoadRequest, shard: Shard, id: String, pool: Pool, load: TableLoad) {
  private val loads = pool.shardedLoads
  private val name = s"shard $shard of load $id"

  /** Returns what was done. */
  def runOn(finder: SourceFinder): String = {
    val all = load.find(finder, load.rules)
    val source = load.withoutLoaded(all)
    val contents = load.loaded.stampsOf(all, source).view.mapValues(Long.box).toMap
    val stamps = all.stamps.map(Long.box).asJava
    val stamp = ShardFiles.hashOf(contents.values.toSeq.sorted.asJava)
    def alreadyComplete = requireSameFiles(Set(stamp, ShardFiles.hashOf(stamps)))
    if (loads.completed(request.table, id).isPresent) alreadyComplete
    else
      withUploader { uploader =>
        val retired = load.rules.requireOnlyNewRows(source)
        val survey = load.surveyOf(source)
        load.requireNoneSaved(source, survey, load.loaded.table)
        lazy val ownCutting = proposeCutting(survey, stamp, uploader)
        val isCut = loads.unfinished(request.table, id).toScala.exists(_.cutting != null)
        val proposal = propose(source, if (isCut || survey.rows == 0) null else ownCutting)
        loads.join(proposal).toScala.fold(alreadyComplete) { agreed =>
          requireSameColumns(agreed, source.schema)
          val cutting = Option(agreed.cutting).getOrElse(ownCutting)
          if (cutting.proposer != shard.index && cutting.proposerStamp == stamp && survey.rows > 0)
            throw ShardMerger.sameFile(agreed, shard.index, cutting.proposer)
          val draft = upload(source, survey, cutting, uploader)
          val added = survey.slices.map(slice => contents(slice.file.toPath)).distinct
          val history = TableLoad.withRoots(draft.history, retired)
          val stored = uploader.commitWith { lease =>
            val latest = pool.catalog.table(request.table).toScala.filter(_ => request.append)
            // A rival run of this shard may have completed the load, with these very files.
            if (loads.completed(request.table, id).isEmpty)
              load.requireStillNew(all, source, survey)(latest)
            val rows = load.segmentOf(draft, uploader, lease)
            val basis = new ShardBasis(
              load.loaded.passedOver(all, source),
              ShardBasis.neighboursOf(rows, history, latest.toJava),
              wholeFoldersOf(source)
            )
            val own = Map(Int.box(0) -> new ShardFiles.Contents(stamp, added.asJava, basis))
            val files = new ShardFiles(id, java.util.List.of(stamps), own.asJava)
            val segment = rows.withLoad(
              new LoadRecord(draft.load.estimatedBytes, draft.load.source, files)
                .withColumnBytes(draft.load.columnBytes)
                .withReadOptions(draft.load.readOptions)
            )
            ParentCommand.haltIfGone()
            Option.when(loads.store(agreed, shard.index, segment, history, lease))(segment)
          }
          stored.fold(alreadyComplete) { segment =>
            val summary = (load.summary(draft, segment, uploader.wireBytes) +:
              AppendRules.leftOut(all, source).toSeq).mkString("; ")
            s"stored $name: $summary\n${complete(agreed, uploader)}"
          }
        }
      }
  }

  /** See [[ShardBasis]]. The root itself is the folder with an empty path. */
  private def wholeFoldersOf(source: Source): java.util.Map[String, java.util.List[String]] = {
    val isFiltered = request.options.keys.exists(ShardLoad.FileFilter.matches)
    val whole = for {
      place <- source.paths.map(source.identities(_).place) if !isFiltered
      folder <- Seq("", place.folders)
    } yield place.root.toString -> folder
    whole.distinct
      .filter { case (root, folder) => source.scope.covers(new Path(s"$root/$folder")) }
      .groupMap(_._1)(_._2)
      .map { case (root, folders) => root -> folders.asJava }
      .asJava
  }

  private def withUploader(store: Uploader => String): String =
    Uploader.againIfCollected(() => Using.resource(new Uploader(pool))(store))

  private def propose(source: Source, cuttingOrNull: Cutting): ShardedLoad = {
    val options = Map(
      "--coding" -> request.coding.mkString,
      "--code" -> request.code.family.mkString.toLowerCase(Locale.ROOT),
      "--pods" -> request.pods.toSeq.flatten.mkString(","),
      "--chunk-size" -> request.chunkBytes.fold("")(bytes => Units.bytes(bytes.toLong)),
      "key=value folders" -> source.folderColumns.names.mkString("/")
    )
    new ShardedLoad(
      request.table,
      id,
      UUID.randomUUID.toString,
      shard.count,
      request.append,
      options.asJava,
      load.schemaOf(source),
      load.definitionOf(source),
      cuttingOrNull
    )
  }

  /** Takes the other shards to be as large as this one. */
  private def proposeCutting(
      survey: Survey,
      stamp: Long,
      uploader: Uploader
  ) = {
    val (rows, bytes) = (survey.rows * shard.count, survey.estimatedBytes * shard.count)
    val (layouts, later) = load.place(uploader.stores, bytes)
    val seed = (load.seed, id).hashCode.toLong
    new Cutting(layouts.asJava, later.asJava, rows, bytes, seed, shard.index, stamp)
  }

  private def upload(source: Source, survey: Survey, cutting: Cutting, uploader: Uploader) = {
    val layouts = cutting.layouts.asScala.toSeq
    val whole = load.cut(layouts.head, cutting.rows, cutting.bytes, Array.empty, cutting.seed, id)
    val placed = load.inAll(layouts, whole, cutting.seed).asJava
    val cuts = Shards.stretch(placed, shard.index, shard.count, survey.rows).asScala.toIndexedSeq
    val byPod = layouts.map(onPresentNodes(_, cuts))
    val moved = cuts.indices.map { index =>
      new Cut(cuts(index).rows, byPod.flatMap(_.chunks.get(index).holders.asScala).asJava)
    }
    val later = cutting.later.asScala.toSeq.map(onPresentNodes(_, Nil).layout)
    load.draft(source, survey, byPod.map(_.layout), later, moved, uploader)
  }

  /** A node may have been drained or replaced since the load began. That has moved the stored shards. */
  private def onPresentNodes(layout: Layout, cuts: Seq[Cut]): Reshaping = {
    val members = layout.members.asScala.map(member => Int.box(member.node)).toSet
    val chunks =
      cuts.map(cut => new Reshaping.Chunk(cut.holders.asScala.filter(members).asJava, cut.rows))
    Rebalancer.withoutLeavers(
      new Reshaping(layout, chunks.asJava),
      pool.spec,
      pool.membership.live
    )
  }

  /** An earlier shard may have waited for days, and its loss must not replace a good table. */
  private def requireNoneLost(shards: Seq[Segment], uploader: Uploader): Unit = {
    val lost = uploader.lostAmong(shards.flatMap(_.chunks.asScala).asJava)
    val indexes = shards.indices.filter(shards(_).chunks.asScala.exists(lost.contains))
    if (indexes.nonEmpty)
      throw new UserError(
        s"$name is stored, but the load cannot be completed, because the nodes have lost chunks of " +
          s"other shards. Run these shards again: ${indexes.mkString(", ")}"
      )
  }

  private def complete(agreed: ShardedLoad, uploader: Uploader): String = {
    loads
      .allShards(agreed)
      .toScala
      .flatMap { shards =>
        requireNoneLost(shards.asScala.toSeq, uploader)
        ParentCommand.haltIfGone()
        loads.complete(agreed).toScala
      }
      .map(shards => completed(agreed, shards.asScala.toSeq))
      .getOrElse {
        if (loads.unfinished(request.table, id).isPresent) {
          val missing = Units.counted(loads.missing(agreed).size, "shard")
          s"load $id lacks $missing, and no job sees any of its rows until all are stored"
        } else if (loads.completed(request.table, id).isPresent) s"load $id is complete"
        else throw dropped
      }
  }

  private def completed(agreed: ShardedLoad, shards: Seq[Segment]): String = {
    val rows = shards.map(_.chunks.asScala.map(_.rows).sum)
    val chunks = Units.counted(shards.map(_.chunks.size).sum, "chunk")
    val excess = rows.max.toDouble * rows.size / rows.sum.max(1)
    val warning = Option.when(excess > ShardLoad.MaxEvenExcess)(
      f"\nits largest shard has $excess%.1f times the mean, so coding will save less on this table"
    )
    val tooFewChunks =
      Option(agreed.cutting).filter(_.rows * ShardLoad.MaxUnderestimate < rows.sum).map { cutting =>
        s"\nits chunks were cut for ${Units.counted(cutting.rows, "row")}, because shard " +
          s"${cutting.proposer} began first and is small. Jobs will use few nodes. To mend that, " +
          "load it again and let a shard of the usual size begin"
      }
    val advice = tooFewChunks.orElse(warning).mkString
    s"load $id is complete: ${Units.counted(rows.sum, "row")} in $chunks$advice"
  }

  /** @param stamps of all the shard's files, as this release takes it and as earlier ones did */
  private def requireSameFiles(stamps: Set[Long]): String = {
    val had = loads.completed(request.table, id).orElseThrow(() => dropped).shards
    if (had.size != shard.count || !stamps(had.get(shard.index)))
      throw new UserError(
        s"load $id of ${request.table} is complete, and its shard $shard did not have these " +
          "files as they are now. Give a new load a new --load-id"
      )
    s"nothing to load: ${request.table} has had $name already. A new load needs a new --load-id"
  }

  private def requireSameColumns(agreed: ShardedLoad, own: StructType): Unit = {
    val columns = DataType.fromJson(agreed.schemaJson).asInstanceOf[StructType]
    // An append's columns have been compared with the table's, which may have length limits.
    val isTables = request.append && load.existing.exists(_.schemaJson == agreed.schemaJson)
    val inOtherUnits = columns.zip(own).collectFirst {
      case (one, other) if ParquetSource.nanosecondsOf(one) != ParquetSource.nanosecondsOf(other) =>
        one.name
    }
    if (!isTables && !DataType.equalsIgnoreCaseAndNullability(columns, own))
      throw new UserError(
        s"load $id was begun with the columns '${columns.toDDL}', but the files of shard $shard " +
          s"have '${own.toDDL}'. Give every shard the same --schema; if the first was wrong, " +
          s"start afresh after ${agreed.dropCommand}"
      )
    for (column <- inOtherUnits if !isTables && request.schema.isEmpty)
      throw new UserError(
        s"only some shards of load $id have times in nanoseconds in the column $column; write " +
          "all files alike, or give every shard --schema if the plain numbers are such times"
      )
  }

  private def dropped = new UserError(s"load $id of ${request.table} was dropped meanwhile")
}

private[load] object ShardLoad {

  private val FileFilter = "(?i)pathGlobFilter|modifiedBefore|modifiedAfter".r

  /** A shard fills its batches whatever its size, so unequal shards make unequal units. */
  private val MaxEvenExcess = 1.25

  /** The first shard to begin cuts the whole load as if all shards were of its size. */
  private val MaxUnderestimate = 10
}
