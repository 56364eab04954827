package carpool.spark.lake

import java.util.{Base64, Locale}

import carpool.metadata.common.UserError
import carpool.spark.clock.ChangedDate
import carpool.spark.program.protocol.SparkClock
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.{
  FunctionRegistry,
  ResolvedIdentifier,
  UnresolvedExecuteImmediate
}
import org.apache.spark.sql.catalyst.catalog.TemporaryViewRelation
import org.apache.spark.sql.catalyst.expressions.{
  Literal,
  UnsafeProjection,
  UnsafeRow,
  VariableReference
}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command._
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.{HiveResult, QueryExecution, SQLExecution}

/** Runs a script's statements in one session, or brings back what they left in an earlier try's. */
private final class ScriptSession(
    script: Script,
    val session: SparkSession,
    print: String => Unit,
    val clock: ScriptClock
) {
  import ScriptSession._

  script.sandbox.foreach(_.install(session))

  private def catalog = session.sessionState.catalog

  /** Runs a statement, and prints its rows as `spark-sql` does. */
  def run(index: Int): Option[Memo] = SparkClock.at(clock.timeOf(index)) {
    val (query, changedViews) = execute(index, isNew = true)
    val rows =
      if (Script.isAssignment(script.parsed(index))) Nil
      else
        headerOf(query) ++
          SQLExecution.withNewExecutionId(query)(HiveResult.hiveResultString(query.executedPlan))
    rows.foreach(print)
    val variables = variablesSetBy(query.analyzed).map(asStored)
    if (cannotBeReplayed(kindOf(index))) Some(Memo(index, Memo.Lost, Nil))
    else if (variables.nonEmpty)
      Some(Memo(index, Memo.Variables, variables.flatMap(name => Seq(name, valueOf(name)))))
    else if (changedViews.nonEmpty || changesTheSession(query.analyzed))
      Some(Memo(index, Memo.Session, changedViews))
    else Option.when(rows.nonEmpty)(Memo(index, Memo.Printed, rows))
  }

  /** Whether it has added files, or knows a function whose class is not Spark's or Hive's. */
  def hasUsersCode: Boolean = {
    val (functions, context) = (session.sessionState.functionRegistry, session.sparkContext)
    val added = functions.listFunction().toSet -- FunctionRegistry.builtin.listFunction()
    val classes = added.flatMap(functions.lookupFunction).map(_.getClassName)
    classes.exists(name => !name.startsWith("org.apache.") || name.contains("UDFReflect")) ||
    (context.listJars() ++ context.listFiles() ++ context.listArchives()).nonEmpty
  }

  /** Throws if the session cannot be made as it was. It prints nothing, and writes nothing. */
  def replay(memo: Memo): Unit = SparkClock.at(clock.timeOf(memo.statement))(bringBack(memo))

  private def bringBack(memo: Memo): Unit = memo.kind match {
    case kind if kind == Memo.Printed || Memo.NotOfFinished(kind) =>
    case Memo.Lost => throw new UserError("What it had left there was lost.")
    case Memo.Session =>
      if (execute(memo.statement)._2 != memo.values)
        throw new UserError("Its view would now have other columns or files.")
    case Memo.Variables =>
      if (kindOf(memo.statement).isInstanceOf[CreateVariable]) execute(memo.statement)
      memo.values.grouped(2).foreach(pair => restore(pair.head, pair.last))
  }

  private def kindOf(index: Int): LogicalPlan = StatementKinds.revealed(script.parsed(index))

  private def headerOf(query: QueryExecution): Seq[String] = {
    val isWanted = Seq("spark.sql.cli.print.header", "hive.cli.print.header")
      .exists(session.conf.getOption(_).exists(_.equalsIgnoreCase("true")))
    Seq(query.analyzed.output.map(_.name).mkString("\t")).filter(_.nonEmpty && isWanted)
  }

  /** Also describes each temporary view that the statement has made, changed or dropped. */
  private def execute(index: Int, isNew: Boolean = false): (QueryExecution, Seq[String]) = {
    script.prepare(session, index)
    if (isNew) requireSoundClock(index)
    val before = temporaryViews
    val query = session.sql(script.sql(index)).queryExecution
    val after = temporaryViews
    val changed = (before.keySet ++ after.keySet).toSeq.sorted.collect {
      case name if before.get(name).orNull ne after.get(name).orNull =>
        Script.digestOf(name + after.get(name).map(shapeOf)).take(16)
    }
    query -> changed
  }

  private def requireSoundClock(index: Int): Unit = {
    val sql = script.sql(index)
    clock.real match {
      case None =>
        clock.mustKeepDateOf.foreach(RunDate.requireSameFor(session, sql, _, clock.timeOf(0)))
      case Some(real) =>
        for (began <- real.dateToKeep) session.withActive {
          ChangedDate.check(began, clock.timeOf(index))(RunDate.computesWith(session, sql))
        }
    }
    clock.standsAt.foreach(TimeTravel.requireBefore(session, sql, _))
  }

  private def temporaryViews: Map[String, TemporaryViewRelation] = {
    val global = catalog.globalTempViewManager
    (catalog.getTempViewNames().map(name => name -> catalog.getRawTempView(name).get) ++
      global.listViewNames("*").map(name => s"global $name" -> global.get(name).get)).toMap
  }

  private def variables = session.sessionState.catalogManager.tempVariableManager

  /** The name under which Spark keeps a variable. */
  private def asStored(variable: String): String =
    if (session.sessionState.conf.caseSensitiveAnalysis) variable
    else variable.toLowerCase(Locale.ROOT)

  private def valueOf(variable: String): String = {
    val value = variables.get(Seq(variable)).get.currentValue
    val row = UnsafeProjection.create(Array(value.dataType))(InternalRow(value.value))
    Base64.getEncoder.encodeToString(row.getBytes)
  }

  private def restore(variable: String, value: String): Unit = {
    val (old, bytes) = (variables.get(Seq(variable)).get, Base64.getDecoder.decode(value))
    val (row, dataType) = (new UnsafeRow(1), old.currentValue.dataType)
    row.pointTo(bytes, bytes.length)
    variables.set(Seq(variable), old.copy(currentValue = Literal(row.get(0, dataType), dataType)))
  }
}

private object ScriptSession {

  /** A cache holds rows that the lake may no longer have, and dynamic SQL may have done anything. */
  private def cannotBeReplayed(parsed: LogicalPlan): Boolean = parsed match {
    case _: CacheTable | _: CacheTableAsSelect | _: UnresolvedExecuteImmediate => true
    case _ => false
  }

  /** Apart from its temporary views and its variables' values. */
  private def changesTheSession(analysed: LogicalPlan): Boolean = analysed match {
    case _: SetCommand => Script.isAssignment(analysed)
    case _: ResetCommand | _: SetCatalogAndNamespace | _: DropVariable => true
    case _: SetCatalogCommand | _: SetNamespaceCommand => true
    case _: AddJarsCommand | _: AddFilesCommand | _: AddArchivesCommand => true
    case create: CreateFunctionCommand => create.isTemp
    case create: CreateSQLFunctionCommand => create.isTemp
    case drop: DropFunctionCommand => drop.isTemp
    case _ => false
  }

  private def variablesSetBy(analysed: LogicalPlan): Seq[String] = analysed match {
    case declare: CreateVariable =>
      declare.names.collect { case name: ResolvedIdentifier => name.identifier.name }
    case set: SetVariable =>
      set.targetVariables.collect { case variable: VariableReference => variable.identifier.name }
    case _ => Nil
  }

  /** What a view fixes when it is made: the columns that `*` stands for, and a folder's files. */
  private def shapeOf(view: TemporaryViewRelation): String = {
    val files = view.plan.toSeq.flatMap(_.collect { case scan: LogicalRelation => scan.relation })
    view.tableMeta.schema.json +
      files.collect { case folder: HadoopFsRelation => folder.inputFiles.toSeq.sorted }
  }
}
