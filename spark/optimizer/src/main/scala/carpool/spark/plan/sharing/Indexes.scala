package carpool.spark.plan.sharing

import scala.collection.immutable.ListMap
import scala.jdk.CollectionConverters._

import carpool.metadata.index.{Demand, Routing, TableIndex}
import carpool.spark.plan.{
  ChunkScan,
  IndexStage,
  Recursion,
  RunOrder,
  ScanUse,
  Shortcuts,
  Snapshot,
  TableCuts
}
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.plan.rules.OwnFunctions
import org.apache.spark.sql.catalyst.expressions.{
  BoundReference,
  EqualNullSafe,
  EqualTo,
  Expression,
  In,
  InSet,
  IsNotNull,
  Not
}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.{Exchange, ShuffleExchangeExec}
import org.apache.spark.sql.types.StringType

/**
 * Says which of a query's exchanges can become reads of an index. Such a read has the same rows in each
 * partition as the exchange, so it changes no byte. Every `physical` here has been through
 * `PlanRules.beforeCutting`. See journal/indexes.md.
 */
object Indexes {

  /** @param read the index, or what completes "it reads no index because" */
  final case class Verdict(table: String, key: Seq[String], read: Either[String, TableIndex])

  /** A table's index keeps its number of partitions until the table has grown or shrunk so many times. */
  private val MaxDrift = 2

  /** Of the rows, the part that is taken to pass a test which rejects only some values. */
  private val PartNotEqual = 0.75

  /** No list of values is taken to let a greater part of the rows pass. */
  private val MaxPartInAList = 0.5

  /** A filter that was seen to pass less is selective, and its query does not count as a second reader. */
  private val MinMeasuredPart = 0.1

  /**
   * What the query asks of the register.
   *
   * @param isAlone false if it could share a filtered shuffle with the jobs of its night. That is the
   *   safer choice for a filter whose effect can only be guessed.
   */
  def demands(
      reader: String,
      physical: SparkPlan,
      takesStripes: Boolean = false,
      isAlone: Boolean = true
  ): Seq[Demand] =
    physical.session.withActive {
      candidatesIn(physical).map(demandOf(reader, _, takesStripes, isAlone)).distinct
    }

  /**
   * The same, for a query whose filters can be tried. It comes alone, so a wrong guess would
   * found a useless index, or leave it and the next queries to shuffle their own rows.
   *
   * @param partPassing is given the demand, its scan and its filter. It need not know.
   */
  def measuredDemands(reader: String, physical: SparkPlan)(
      partPassing: (Demand, ChunkScan, Expression) => Option[Double]
  ): Seq[Demand] = physical.session.withActive {
    candidatesIn(physical).map { use =>
      val guessed = demandOf(reader, use, takesStripes = false, isAlone = true)
      def isAGuess = demandOf(reader, use, takesStripes = false, isAlone = false).sentRows == 0
      use
        .conditionOn(column => use.scan.output(use.scan.columns.indexOf(column)))
        .filter(_ => use.isPlain && isAGuess)
        .flatMap(partPassing(guessed, use.scan, _))
        .map(part => if (part < MinMeasuredPart) 0 else part)
        .fold(guessed)(part => guessed.sending((guessed.scannedRows * part).round))
    }.distinct
  }

  /**
   * Has each exchange of a program's query that one of these indexes serves read it. Coding may not
   * repeat the program's own functions, so they also run after any other exchange, if they can.
   *
   * @param runsOnce whether the query's last stage does, as in a write
   * @param mayBeCoded whether a shuffle of that table would be worth a trial, but for such functions
   */
  def shortcutsOfProgram(physical: SparkPlan, indexes: Seq[TableIndex], runsOnce: Boolean)(
      mayBeCoded: Snapshot => Boolean
  ): Shortcuts = {
    val withFunctions =
      if (OwnFunctions.areIn(physical))
        candidatesIn(physical).filter(it => OwnFunctions.areIn(it.steps))
      else Nil
    // Each action on a frame runs its last stage again, where Spark would reuse the shuffle.
    val unshared =
      withFunctions.filter(!runsOnce && MovedFunctions.reads(physical, _)).map(_.needs).toSet
    val bare = withFunctions.filter { use =>
      !unshared(use.needs) && MovedFunctions.payAlone(use) && mayBeCoded(use.scan.snapshot)
    }
    // No setting or function changes an index's stage, so all the program's queries have the same one.
    val query = SharedScans.Query(salt = "", physical, riders = Nil, bare, unshared)
    if (indexes.isEmpty && bare.isEmpty) Shortcuts.Absent
    else new SharedScans(Seq(query), indexes).shortcutsOf(physical)
  }

  /** Gives the job the cuts of the indexes that it reads, in place of any that it chose on its last night. */
  def withTheirCuts(job: JobPlan, indexes: Seq[TableIndex]): JobPlan =
    if (indexes.forall(_.routing.cuts.isEmpty) || !job.mayShareStages) job
    else {
      val cuts = verdicts(job.physical, indexes).flatMap(_.read.toOption).collect {
        case index if !index.routing.cuts.isEmpty =>
          TableCuts.nameOf(index.table, index.key.asScala.toSeq, index.routing.partitions) ->
            index.routing.cuts.asScala.toSeq
      }
      if (cuts.isEmpty) job else job.withCuts(cuts.toMap)
    }

  /** One for each exchange whose stage reads a table. */
  def verdicts(physical: SparkPlan, indexes: Seq[TableIndex]): Seq[Verdict] =
    physical.session.withActive {
      val (uses, candidates) = (ScanUse.in(physical), candidatesIn(physical))
      for {
        exchange <- physical.collect { case it: ShuffleExchangeExec => it }
        scan <- scansRightUnder(exchange.child).take(1)
      } yield uses.find(_.exchange eq exchange) match {
        case None =>
          val why = "it does not shuffle the table's own rows by the table's own columns"
          Verdict(scan.snapshot.table.name, Nil, Left(why))
        case Some(use) =>
          val read =
            if (candidates.exists(_.exchange eq exchange))
              servingOne(use, indexes).toRight(whyNoneServes(use, indexes))
            else Left(whyNoCandidate(physical, use).getOrElse(SeesTheOrder))
          Verdict(scan.snapshot.table.name, keyOf(use), read)
      }
    }

  /**
   * The number of partitions for a job on these tables. It is that of the largest one's index, if that
   * still suits the table and the pod.
   *
   * @param natural what the job would have without indexes
   */
  def partitionsFor(tables: Seq[Snapshot], natural: Int, indexes: Seq[TableIndex]): Int =
    tables.maxByOption(it => (it.bulk, it.cores)).filter(_.cores > 0).fold(natural) { largest =>
      val own = indexes.filter(_.table == largest.table.name).sortBy(-_.foundedAtMillis)
      lazy val ofWhole = Snapshot.partitionsFor(Seq(new Snapshot(largest.table)), largest.cores)
      val counts = own.map(_.routing.partitions).filter { count =>
        count % largest.cores == 0 && natural <= MaxDrift * count && count <= MaxDrift * ofWhole
      }
      if (counts.contains(natural)) natural else counts.headOption.getOrElse(natural)
    }

  private val SeesTheOrder = "its result depends on the order of the table's rows"

  /** The uses that an index could serve. Those with equal needs get one answer. */
  private[plan] def candidatesIn(physical: SparkPlan): Seq[ScanUse] = {
    val uses = ScanUse.in(physical)
    val refused = uses.filter(whyNoCandidate(physical, _).nonEmpty).map(_.needs).toSet
    uses.filterNot(use => refused(use.needs))
  }

  private def whyNoCandidate(physical: SparkPlan, use: ScanUse): Option[String] =
    if (JobPlan.regroupsPartitions(physical)) Some("the query coalesces or multiplies partitions")
    else if (Recursion.isIn(physical)) Some("the query is recursive")
    else {
      val (table, key) = (use.scan.snapshot, keyOf(use))
      val own = TableIndex.founded(table.table.name, key.asJava, routingOf(use), columnsOf(use), 0)
      IndexStage.routed(own, table, use.stripes, "") match {
        case Left(reason) => Some(reason)
        case Right(stage) =>
          val read = new SharedScan(stage, stage.keys, blanksColumns = false).readBy(use)
          val reader = physical.transformDown { case it if it eq use.exchange => read }
          Option
            .unless(new RunOrder(stage).isHarmlessIn(reader))(SeesTheOrder)
            .orElse(MovedFunctions.whyNot(physical, use))
      }
    }

  /** For a candidate. The index with most keys is the most even. */
  private[plan] def servingOne(use: ScanUse, indexes: Seq[TableIndex]): Option[TableIndex] = {
    lazy val demand = demandOf("", use, takesStripes = false)
    indexes
      .filter(it => it.table == use.scan.snapshot.table.name && it.serves(demand))
      .filter { index =>
        val stripes =
          if (index.routing.isLike(demand.routing)) Right(use.stripes)
          else IndexStage.stripesOf(index, use.scan.snapshot)
        stripes.flatMap(IndexStage.routed(index, use.scan.snapshot, _, "")).isRight
      }
      .minByOption(it => (-it.key.size, it.routing.stripes == null, it.key.toString))
  }

  private def whyNoneServes(use: ScanUse, indexes: Seq[TableIndex]): String = {
    val demand = demandOf("", use, takesStripes = false)
    val byKey = indexes.filter(it => it.table == demand.table && it.key == demand.key)
    indexes
      .find(_.routesFor(demand))
      .map(index => demand.columns.asScala.filterNot(index.columns.contains))
      .filter(_.nonEmpty)
      .map(lacking => s"the index lacks ${lacking.mkString(", ")}")
      .orElse(byKey.headOption.map { index =>
        s"the index goes by ${index.routing}, and the query by ${demand.routing}"
      })
      .getOrElse("the table has none by that key")
  }

  private def scansRightUnder(plan: SparkPlan): Seq[ChunkScan] = plan match {
    case scan: ChunkScan => Seq(scan)
    case _: Exchange => Nil
    case _ => plan.children.flatMap(scansRightUnder)
  }

  private def keyOf(use: ScanUse): Seq[String] = use.keys.map(use.scan.snapshot.schema(_).name)

  private def columnsOf(use: ScanUse) =
    use.scan.columns.map(use.scan.snapshot.schema(_).name).asJava

  private[plan] def routingOf(use: ScanUse): Routing =
    use.stripes.fold(Routing.hash(use.partitions))(_.routing)

  private def demandOf(
      reader: String,
      use: ScanUse,
      takesStripes: Boolean,
      isAlone: Boolean = false
  ): Demand = {
    val table = use.scan.snapshot
    val widths = table.measuredWidths.getOrElse(table.schema.map(_.dataType.defaultSize.toDouble))
    new Demand(
      reader,
      table.table.name,
      keyOf(use).asJava,
      use.needsEveryKey,
      routingOf(use),
      takesStripes,
      columnsOf(use),
      table.plannedRows,
      table.bytes,
      (table.plannedRows * partSent(use, isAlone)).round,
      ListMap.from(table.schema.fieldNames.zip(widths.map(Double.box))).asJava
    )
  }

  /** Little is known of a column's values, so a test that may be selective is taken to be. */
  private def partSent(use: ScanUse, guesses: Boolean): Double = {
    val table = use.scan.snapshot
    lazy val folderColumns = table.folderColumns
    def onlyChoosesFolders(test: Expression) = test
      .collect { case column: BoundReference => table.schema(column.ordinal).name }
      .forall(folderColumns)
    val parts = use.condition.map {
      case _: IsNotNull => 1.0
      case Not(_: EqualTo | _: EqualNullSafe | _: In | _: InSet) => PartNotEqual
      case test if onlyChoosesFolders(test) => 1.0
      case In(column: BoundReference, values) if guesses => partInList(table, column, values.size)
      case _ => 0.0
    }
    if (use.isPlain) parts.product else 0
  }

  /**
   * A column of strings that takes b bits a row has about 2^(b - 1) common values, since its codes are
   * rounded up. That does not hold for one that takes under a bit, whose values come in runs, nor for
   * numbers, which may be stored as steps. A test for a single value is often for a rare one.
   */
  private def partInList(table: Snapshot, column: BoundReference, values: Int): Double =
    table.measuredWidths
      .map(_(column.ordinal) * java.lang.Byte.SIZE)
      .filter(bits => bits >= 1 && values > 1 && column.dataType == StringType)
      .fold(0.0)(bits => (values / math.pow(2, bits - 1)).min(MaxPartInAList))
}
