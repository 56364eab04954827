package carpool.spark.program.client

import java.util.TimeZone

import carpool.spark.security.JobLogin
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.common.{Names, UnavailableException, UserError}
import carpool.metadata.jobs.ApplicationSpec
import carpool.spark.hadoop.FileContents
import carpool.spark.hadoop.FileContents.Content
import carpool.spark.common.Settings
import carpool.spark.lake.cache.LakeCache
import carpool.spark.load.{ChunkRecipe, SourceSplits, TableLoad}
import carpool.spark.load.source.{Source, Workers}
import carpool.spark.plan.{Snapshot, StoredTable}
import carpool.spark.plan.rules.TodaysDate
import carpool.spark.program.client.reads.Locally
import carpool.spark.program.compat.ThreadScope
import carpool.spark.program.protocol.{DateReads, Request}
import carpool.spark.task.{BlockPartition, BlockRDD}
import com.google.common.cache.CacheBuilder
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.hadoop.hive.serde.serdeConstants
import org.apache.spark.SparkContext
import org.apache.spark.carpool.TextSplits
import org.apache.spark.carpool.core.Internals
import org.apache.spark.carpool.task.EnterFile
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project, Sample, Subquery}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.{SparkSession, classic}
import org.apache.spark.sql.execution.{QueryExecution, RowToColumnarExec}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat
import org.apache.spark.sql.execution.datasources.orc.OrcFileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.text.TextFileFormat
import org.apache.spark.sql.types.{StructType, TimestampType}
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Loads the files that a query or an RDD reads as a table, so that its first shuffle can be coded and no node
 * needs to reach them. The table is named after the job and the files' names and contents. So a
 * restart and the job's next run find the same chunks, unless a file has changed. A copy that
 * holds [[TodaysDate]] serves only a restart.
 */
private final class FileTables(application: Application) extends PredicateHelper {
  import FileTables._
  import application.{host, pool}

  private val jobPrefix = s"$Prefix${Digest.of(application.job.name.getBytes).hex.take(12)}_"
  private val datedPrefix = s"${jobPrefix}run"
  private val runPrefix =
    s"$datedPrefix${Digest.of(application.launch.functionSalt.getBytes).hex.take(12)}_"
  private val contents = new FileContents
  private val isServer = ApplicationSpec.isServer(application.job)
  private val used = new FileCopies(keepsAll = !isServer)
  private val origins = mutable.Map.empty[String, Origin]
  private val needTheDate = mutable.Set.empty[String]
  private val ofLake = CacheBuilder.newBuilder.weakKeys.build[Table, Origin]()
  private val texts = CacheBuilder.newBuilder.weakKeys.build[RDD[_], (Snapshot, StoredText)]()

  val refills = new CopyRefills(pool, host)

  private val statementShowsPartitions = new ThreadScope(false)

  /**
   * Makes all the plans that `body` substitutes read copies of one kind, since the two kinds cut the
   * rows differently. It must optimise the statement's subqueries again.
   */
  def asOneStatement[T](plan: LogicalPlan)(body: => T): T =
    if (plan.isInstanceOf[Subquery]) body
    else
      statementShowsPartitions.withValue((plan +: plan.subqueriesAll).exists(seesPartitions))(body)

  private def uses(plan: LogicalPlan, kind: Class[_]) =
    plan.exists(_.expressions.exists(_.exists(kind.isInstance)))

  private def seesPartitions(plan: LogicalPlan) =
    uses(plan, classOf[Nondeterministic]) || plan.exists(_.isInstanceOf[Sample])

  /** Files that are left as they are, each task reads for itself. */
  def substitute(plan: LogicalPlan): LogicalPlan = {
    val tellsPaths = FileTables.Places.exists(place => uses(plan, place().getClass))
    // A cache's readers are not known yet, and must see the partitions that they would without it.
    val showsPartitions =
      statementShowsPartitions.value || seesPartitions(plan) || CachedFrames.isBeingPlanned
    plan.transformDown {
      case filter @ Filter(condition, scan: LogicalRelation) =>
        val conditions = splitConjunctivePredicates(condition)
        filter.copy(child = stored(scan, conditions, tellsPaths, showsPartitions))
      case scan: LogicalRelation => stored(scan, Nil, tellsPaths, showsPartitions)
    }
  }

  /** It looks at each RDD's files only once, and does not keep the RDD from becoming garbage. */
  def standIns(): RDD[_] => Option[StandIn] = {
    val found = mutable.WeakHashMap.empty[RDD[_], Option[StandIn]]
    rdd =>
      found.synchronized {
        found.getOrElseUpdate(
          rdd,
          rdd match {
            case scan: BlockRDD => changedFiles(scan)
            case _ => storedText(rdd)
          }
        )
      }
  }

  /** Those of the tables that no longer stand for their files, which must be read in place. */
  def changesTo(tables: Seq[Snapshot]): Changes = {
    val copies = tables.flatMap(table => originOf(table).map(table -> _))
    val dropped = copies.collect { case (table, origin) if isDropped(table) => origin.name }.toSet
    copies
      .map(_._2)
      .distinctBy(_.name)
      .map(origin => origin -> origin.current())
      .filter { case (origin, now) => dropped(origin.name) || !now.contains(origin.digests) }
      .map { case (origin, now) => origin.name -> now }
      .toMap
  }

  /** The nodes keep a dropped copy for the jobs that are running, but not for an idle server. */
  private def isDropped(copy: Snapshot): Boolean = isServer &&
    !pool.catalog.table(copy.table.name).toScala.exists { stored =>
      copy.chunks.map(_.digest).forall(stored.chunks.asScala.map(_.digest).toSet)
    }

  /** Watches the files of a copy in the lake's cache too, for as long as a plan reads it. */
  def watch(copied: LakeCache.Copied): Unit = {
    import copied._
    val name = s"${Digest.of(snapshot.identity.getBytes)} $version"
    ofLake.put(
      snapshot.table,
      Origin(name, session, inPlace, Seq(version), () => Some(Seq(currentVersion())))
    )
  }

  /** The scans of files in a plan, also those for which it now reads a table or a cache. */
  def scansIn(plan: LogicalPlan): Seq[LogicalRelation] = plan.collectWithSubqueries {
    case StoredTable(snapshot, _) => originOf(snapshot).toSeq.flatMap(it => scansIn(it.inPlace()))
    case scan: LogicalRelation => Seq(scan)
    case cached: InMemoryRelation => scansIn(cached.cacheBuilder.logicalPlan)
  }.flatten

  private def originOf(snapshot: Snapshot): Option[Origin] =
    Option(ofLake.getIfPresent(snapshot.table))
      .orElse(synchronized(origins.get(snapshot.table.name)))

  /** Drops what earlier runs of the job loaded and this one did not need. */
  def dropUnused(): Unit = synchronized {
    application.tables.all
      .map(_.name)
      .filter(name => name.startsWith(jobPrefix) && !used.contains(name))
      .foreach(application.tables.drop)
  }

  /** For a server: drops the copies of files that have changed since, unless a query may read them. */
  def dropEarlierVersions(): Unit = synchronized {
    try
      used.dropUnreachable { name =>
        application.tables.drop(name)
        origins -= name
      }
    catch { case _: UnavailableException => () } // The next call tries again.
  }

  /** None if this RDD is not one of text files, or if each task must read them for itself. */
  private def storedText(rdd: RDD[_]): Option[StoredText] = synchronized {
    for {
      splits <- TextSplits.of(rdd) if JobLogin.current.isEmpty
      // Only the scan of a Hive table sets this, and such a table is read in place.
      if splits.settings.get(serdeConstants.LIST_COLUMN_TYPES) == null
      files <- contentsOf(splits.files, splits.settings)
      name = nameOf(splits.reading ++ files.map(_.identity))
      table <- tableNamed(name, name, rdd.context)(_.run(splits.heldTo(files)))
    } yield Option(texts.getIfPresent(rdd)).filter(_._1 eq table).map(_._2).getOrElse {
      val text = new StoredText(table, new TextSplits.Reader(rdd.context, name))
      texts.put(rdd, table -> text)
      refills.add(table.table, Seq(ChunkRecipe.ofSplits(() => splits.heldTo(files))))
      text
    }
  }

  /** A DataFrame keeps its plan, and so do the RDDs that are made from it. */
  private def changedFiles(scan: BlockRDD): Option[ChangedFiles] = for {
    table <- scan.partitions.headOption.collect { case BlockPartition(_, chunk: Wanted.Chunk) =>
      chunk.table
    }
    if changesTo(Seq(table)).nonEmpty
    origin <- originOf(table)
  } yield new ChangedFiles(origin.read(scan.columns.toSeq), scan.getNumPartitions)

  /**
   * @param showsPartitions whether a row's place decides its id, its random numbers or its being in a
   *   sample. All such queries read the copy that has the paths, since the files alone say where that
   *   is cut. Any other copy is cut to suit its name and the nodes.
   */
  private def stored(
      scan: LogicalRelation,
      conditions: Seq[Expression],
      tellsPaths: Boolean,
      showsPartitions: Boolean
  ): LogicalPlan =
    scan.relation match {
      case _ if scan.isStreaming => scan // A stream reads each file once.
      case files: HadoopFsRelation if isLoadable(files) && scan.output.size == files.schema.size =>
        val folderColumns = AttributeSet(
          scan.output.filter(c => files.partitionSchema.names.contains(c.name))
        )
        val onFolders = conditions.filter { condition =>
          condition.deterministic && condition.references.subsetOf(folderColumns) &&
          !condition.exists(e => e.isInstanceOf[PlanExpression[_]] || e.isInstanceOf[PythonUDF])
        }
        val withPaths = tellsPaths || showsPartitions
        asInTheJob(files, onFolders, withPaths)(tableOf(scan, files, onFolders, withPaths))
          .fold[LogicalPlan](scan) { table =>
            if (withPaths) overPaths(table, scan.output, tellsPaths)
            else StoredTable(table, scan.output)
          }
      case _ => scan
    }

  /**
   * The reference reads the copy that the job read, since the job may have saved other files there. A
   * replay on a pod must read the files that it finds, or it might archive them unread.
   */
  private def asInTheJob(files: HadoopFsRelation, onFolders: Seq[Expression], withPaths: Boolean)(
      load: => Option[Snapshot]
  ): Option[Snapshot] = {
    val paths = files.options.getOrElse("path", files.location.rootPaths)
    val how = Seq(files.fileFormat, files.schema.json, files.options.toSeq.sorted, withPaths)
    val reading = Digest.of((paths +: how :++ onFolders.map(_.sql)).mkString("\n").getBytes).hex
    def findsFiles = files.location.listFiles(onFolders, Nil).exists(_.files.nonEmpty)
    val copy = application.tables.replay
      .flatMap(_.nextCopy(reading))
      .filterNot(_ => application.launch.isReplayOnPod && findsFiles)
    val table = copy.fold(load) { name =>
      tableNamed(name, name, files.sparkSession.sparkContext)(_ => ())
    }
    application.reads.foreach(_.noteCopy(reading, table.map(_.table.name)))
    table
  }

  private def tableOf(
      scan: LogicalRelation,
      files: HadoopFsRelation,
      onFolders: Seq[Expression],
      withPaths: Boolean
  ): Option[Snapshot] = {
    val session = files.sparkSession
    val conf = hadoopConfOf(files)
    val folders = files.location.listFiles(onFolders, Nil)
    val listed = folders.flatMap(_.files).sortBy(_.getPath.toString)
    for {
      now <- contentsOf(listed.map(_.getPath), conf)
      // Spark reads a file as far as it went when the frame was made. That is left to Spark.
      if now.nonEmpty && now.map(_.status.getLen) == listed.map(_.getLen)
      source = Source.of(files, withTimesOf(now, folders), withPaths)
      if !withPaths || source.slices.size <= TextSplits.MaxSplits
      reading = Seq(files.fileFormat, source.schema.json, files.options.toSeq.sorted) ++
        timesOf(folders, files.partitionSchema) ++ readersSettings(conf) ++
        Shipper.settingsOf(session) ++ now.map(_.identity)
      place = (files.location.rootPaths ++ onFolders.map(_.sql) :+ withPaths).mkString("\n")
      table <- copyOf(reading, TodaysDate.ofFiles(files), place, session.sparkContext) { load =>
        // The source holds each file to the version that it sees first, which must be this one.
        source.slices.foreach(source.whileUnchanged(_)(()))
        now.foreach(_.requireUnchanged(conf))
        if (withPaths) load.run(new SourceSplits(source)) else load.run(source)
      }
    } yield {
      val name = table.table.name
      val recipe =
        if (withPaths) ChunkRecipe.ofSplits(() => new SourceSplits(source))
        else ChunkRecipe.ofSource(() => source)
      refills.add(table.table, Seq(recipe))
      val current = () => contentsOf(now.map(_.path), conf).map(_.map(_.digest))
      val inPlace = () => onFolders.foldRight[LogicalPlan](scan)(Filter(_, _))
      synchronized(origins(name) = Origin(name, session, inPlace, now.map(_.digest), current))
      table
    }
  }

  /**
   * Few files have a text that gets today's date. Only those are loaded a second time, for this run.
   *
   * @param today present if the files' reader may read the date
   */
  private def copyOf(reading: Seq[Any], today: Option[String], place: String, sc: SparkContext)(
      run: TableLoad => Unit
  ): Option[Snapshot] = today.fold(tableNamed(nameOf(reading), place, sc)(run)) { date =>
    // A copy of release 0.4.0 may hold a date without saying so.
    val (undated, dated) = (nameOf(reading :+ "undated"), nameOf(reading :+ date, runPrefix))
    synchronized {
      if (!used.contains(undated) && pool.catalog.table(dated).isPresent) needTheDate += undated
      val lasting =
        if (needTheDate(undated)) None
        else
          tableNamed(undated, place, sc) { load =>
            val hasReadTheDate = DateReads.watch()
            run(load.committingOnlyIf(() => !hasReadTheDate()))
            if (hasReadTheDate()) needTheDate += undated
          }
      if (!needTheDate(undated)) lasting
      else
        tableNamed(dated, place, sc) { load =>
          dropDatedCopiesOfEarlierRuns()
          run(load)
        }
    }
  }

  private def contentsOf(paths: Seq[Path], conf: Configuration): Option[Seq[Content]] =
    unlessRefused {
      Using.resource(new Workers(ReadThreads))(_.map(paths.toIndexedSeq)(contents.of(_, conf)))
    }

  /** No run can use them again, and runs that fail would otherwise leave one copy each. */
  private def dropDatedCopiesOfEarlierRuns(): Unit =
    if (!application.launch.isReference)
      application.tables.all
        .map(_.name)
        .filter(name => name.startsWith(datedPrefix) && !name.startsWith(runPrefix))
        .foreach(application.tables.drop)

  private def nameOf(identity: Seq[Any], prefix: String = jobPrefix): String =
    prefix + Digest.of((Settings.DataGeneration +: identity).mkString("\n").getBytes).hex

  /** @param place is the same for all versions of the same files */
  private def tableNamed(name: String, place: String, sc: SparkContext)(
      run: TableLoad => Unit
  ): Option[Snapshot] = synchronized {
    val isNew = !used.contains(name)
    val table = used.getOrLoad(name, place)(Internals.withSpareIds(sc)(load(name, run)))
    if (isNew) dropEarlierVersions()
    table
  }

  private def load(name: String, run: TableLoad => Unit): Option[Snapshot] = unlessRefused {
    if (!application.launch.isReference && pool.catalog.table(name).toScala.exists(isOutOfReach))
      application.tables.drop(name)
    if (pool.catalog.table(name).isEmpty) application.tables.load(name)(run)
    application.tables.find(name).map(new Snapshot(_))
  }.flatten

  /** Whether all the holders of some chunk are down. Loading it again is better than waiting for them. */
  private def isOutOfReach(copy: Table): Boolean = {
    val live = pool.membership.live
    copy.chunks.asScala.exists(!_.holders.asScala.exists(live.contains))
  }

  /** The program may have asked Spark to bear with malformed records, or with missing files. */
  private def unlessRefused[T](step: => T): Option[T] =
    try Some(step)
    catch {
      case refusal: UserError =>
        host(Request.Note(s"files could not be stored in the pool: ${refusal.getMessage}"))
        None
    }
}

private object FileTables {

  /** By a table's name, the digests that its files have now, or None if some cannot be read. */
  type Changes = Map[String, Option[Seq[Digest]]]

  private val Prefix = Names.CACHED_FILES_PREFIX
  private val ReadThreads = 3

  /** The functions that give the values of `Source.PathColumns`. */
  private val Places: Seq[() => Expression] =
    Seq(() => InputFileName(), () => InputFileBlockStart(), () => InputFileBlockLength())

  /**
   * The scan that a table stands for.
   *
   * @param digests of its files as they were loaded
   * @param current gives those that they have now
   */
  private final case class Origin(
      name: String,
      owner: SparkSession,
      inPlace: () => LogicalPlan,
      digests: Seq[Digest],
      current: () => Option[Seq[Digest]]
  ) {

    /** Those of the table's columns, from Spark's own readers. */
    def read(columns: Seq[Int]): RDD[ColumnarBatch] = {
      val scan = inPlace()
      val session = owner.asInstanceOf[classic.SparkSession]
      val all = scan.output ++ Places
        .lazyZip(Source.PathColumns)
        .map((place, column) => Alias(place(), column.name)())
      val rows = Project(columns.map(all), scan)
      Locally(session.withActive {
        RowToColumnarExec(QueryExecution.prepareExecutedPlan(session, rows)).executeColumnar()
      })
    }
  }

  /**
   * Exactly these classes. A table format such as Delta Lake extends one of them, and hides rows
   * through its own reader or file index.
   */
  private val Formats = Set[Class[_]](
    classOf[ParquetFileFormat],
    classOf[OrcFileFormat],
    classOf[CSVFileFormat],
    classOf[JsonFileFormat],
    classOf[TextFileFormat]
  )
  private val Indexes = Set[Class[_]](classOf[InMemoryFileIndex])

  def owns(table: String): Boolean = Names.isCopyOfFiles(table)

  /** Not all of `hive.`, since Spark puts the warehouse folder there, which differs in each try. */
  private val ReadersPrefixes =
    Seq("orc.", "parquet.", "hive.exec.orc.", "io.compress", "mapreduce.input.", "textinputformat.")

  /**
   * The Hadoop settings that may change the rows which a reader finds in a file. Hadoop's defaults
   * are left out, since they appear only as its classes are loaded.
   */
  def readersSettings(conf: Configuration): Seq[(String, String)] = {
    def isDefault(key: String) =
      Option(conf.getPropertySources(key)).exists(_.exists(_.endsWith("-default.xml")))
    val keys = conf.asScala.map(_.getKey).filter(key => ReadersPrefixes.exists(key.startsWith))
    keys.filterNot(isDefault).toSeq.sorted.map(key => key -> conf.get(key)) ++
      // ORC's reader, for one, goes by it.
      Some(TimeZone.getDefault)
        .filterNot(_.hasSameRules(TimeZone.getTimeZone("UTC")))
        .map("the JVM's time zone" -> _.getID)
  }

  private def hadoopConfOf(files: HadoopFsRelation): Configuration =
    files.sparkSession.sessionState.newHadoopConfWithOptions(files.options)

  private def isLoadable(files: HadoopFsRelation): Boolean =
    Formats(files.fileFormat.getClass) && Indexes(files.location.getClass) &&
      !asksForCorruptRecords(files)

  /** Loading would take that column for a field of the file. */
  private def asksForCorruptRecords(files: HadoopFsRelation): Boolean = {
    val conf = files.sparkSession.sessionState.conf
    val name = CaseInsensitiveMap(files.options)
      .getOrElse("columnNameOfCorruptRecord", conf.columnNameOfCorruptRecord)
    val isParsed = files.fileFormat.isInstanceOf[CSVFileFormat] ||
      files.fileFormat.isInstanceOf[JsonFileFormat]
    isParsed && files.dataSchema.names.exists(_.equalsIgnoreCase(name))
  }

  /** A folder such as `at=08:30` got its date from the clock when it was listed. */
  private def timesOf(folders: Seq[PartitionDirectory], columns: StructType): Seq[Any] =
    if (columns.exists(_.dataType == TimestampType)) folders.map(_.values.toSeq(columns).toList)
    else Nil

  /** Loading refuses a file whose time is not the one in its listing. */
  private def withTimesOf(now: Seq[Content], folders: Seq[PartitionDirectory]) = {
    val times = now.map(file => file.path -> file.status.getModificationTime).toMap
    def current(file: FileStatusWithMetadata) =
      file.copy(new FileStatus(file.getLen, false, 0, 0, times(file.getPath), file.getPath))
    folders.map(folder => folder.copy(files = folder.files.map(current)))
  }

  /** Python's operators read many rows ahead, so each of the table's chunks must be from one file. */
  private def overPaths(table: Snapshot, columns: Seq[Attribute], tellsPaths: Boolean) = {
    val place = Source.PathColumns.map(DataTypeUtils.toAttribute)
    val rows = StoredTable(table, columns ++ place)
    Project(
      columns,
      if (tellsPaths) Filter(EnterFile(place(0), place(1), place(2)), rows) else rows
    )
  }
}
