package carpool.spark.program.client

import carpool.metadata.common.UserError
import carpool.metadata.jobs.ApplicationSpec
import carpool.spark.common.{KnownLibraries, Settings}
import carpool.spark.lake.{Metastore, NeededOutputs, TableWrites}
import carpool.spark.operators.StableSortExec
import carpool.spark.plan.StoredTable
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.program.client.reads.{DeltaLogExec, Locally}
import carpool.spark.program.compat.{JvmZone, ProgramSettings, PythonCalls}
import carpool.spark.program.sinks.RecordedCommandExec
import carpool.spark.security.JobLogin
import carpool.spark.tables.ShowTablesAndViewsExec
import org.apache.spark.carpool.AddedFiles
import org.apache.spark.sql.carpool.StaticSettings
import org.apache.spark.sql.{SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, RowLevelWrite}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SortExec, SparkPlan}
import org.apache.spark.sql.execution.command.SetCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** Makes a session's queries read the pool's tables and run as the pool's stages. */
final class Extensions extends (SparkSessionExtensions => Unit) {
  import Extensions._

  override def apply(extensions: SparkSessionExtensions): Unit = {
    if (!Metastore.isInUse) makePoolTheSessionCatalog(extensions)
    // Spark asks for a session's parser first of all.
    extensions.injectParser { (session, parser) =>
      Application.current.catalogChoice
        .checkSession(session, StaticSettings.of(session).get(_, null))
      parser
    }
    extensions.injectResolutionRule { session =>
      // Python that runs as a query is analysed looks only among its own session's artifacts.
      if (ApplicationSpec.isServer(Application.current.job))
        Plugin.linkShippedFiles(AddedFiles.folderOf(session))
      new Rule[LogicalPlan] {
        override def apply(plan: LogicalPlan) = {
          Application.current.catalogChoice.checkSession(session, session.conf.get(_, null))
          if (!plan.isInstanceOf[SetCommand]) JvmZone.settleIn(session.sessionState.conf)
          if (Metastore.isInUse) NeededOutputs.refuseNamesakes(plan, isNeededOutput)
          plan
        }
      }
    }
    extensions.injectResolutionRule(_ => rule(_.resolveOperators(Commands.NotingPartitions)))
    extensions.injectPostHocResolutionRule(_ => rule(bindTablesAndWrites))
    if (Application.current.spec.form == ApplicationSpec.Form.PYTHON)
      extensions.injectCheckRule(_ => PythonCalls.checkFunctions)
    extensions.injectPlanNormalizationRule(session => rule(upToDate(session)))
    extensions.injectOptimizerRule(session => rule(CachedFrames.bypassPlain(session)))
    extensions.injectPreCBORule(session => rule(prepareToPlan(session, _)))
    extensions.injectPlannerStrategy(_ => StoredTable.Strategy)
    extensions.injectPlannerStrategy(_ => CachedFrames)
    extensions.injectPlannerStrategy(_ => ShowTablesAndViewsExec.strategy(isOurs))
    extensions.injectColumnar { _ =>
      new ColumnarRule {
        override def preColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
          override def apply(plan: SparkPlan) =
            if (Locally.isOn) withStableSorts(plan)
            else DeltaLogExec.of(plan).fold(inThePool(plan))(withStableSorts)
        }
      }
    }
  }
}

private object Extensions {
  private def rule(rewrite: LogicalPlan => LogicalPlan) = new Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan) = if (Locally.leavesPlansAlone) plan else rewrite(plan)
  }

  /**
   * Without a metastore, names in `spark_catalog` mean the pool's tables. Only here may a rule be
   * one for hints, because Hive's analyser runs none of those.
   */
  private def makePoolTheSessionCatalog(extensions: SparkSessionExtensions): Unit = {
    extensions.injectHintResolutionRule { session =>
      rule { plan =>
        PoolCatalog.restoreAsDefault(session.sessionState.conf)
        PoolCatalog.Aliases.redirected(plan)
      }
    }
    extensions.injectHintResolutionRule { session =>
      rule(_.resolveOperators(Commands.droppingViews(session)))
    }
    // A name in IDENTIFIER(...) is known only now.
    extensions.injectResolutionRule(_ => rule(PoolCatalog.Aliases.withTablesRedirected))
  }

  private def inThePool(plan: SparkPlan): SparkPlan =
    MultiInsertExec.around(plan)(it => RecordedCommandExec.around(PoolExec.around(it), isOurs))

  /** Once it has spilled, Spark's own sort mixes up the rows that have equal keys. */
  private def withStableSorts(plan: SparkPlan): SparkPlan = plan.transformUp {
    case sort: SortExec if !sort.global => StableSortExec(sort.sortOrder, sort.child)
  }

  def isScript: Boolean = Application.current.spec.form == ApplicationSpec.Form.SQL

  /** Files behind Kerberos are not for every user of the pool, so a job makes no copy of them unasked. */
  def readsPathsInPlace: Boolean = Metastore.isInUse || isScript || JobLogin.current.nonEmpty

  private def isNeededOutput(name: String): Boolean =
    Application.current.job.needs
      .containsKey(name) && Application.current.tables.find(name).nonEmpty

  private def isOurs(catalogOrCommand: AnyRef): Boolean =
    catalogOrCommand.isInstanceOf[PoolCatalog] || catalogOrCommand.isInstanceOf[InPool]

  /** Spark looks in its cache right after this, so that must see the same tables. */
  private def upToDate(session: SparkSession)(plan: LogicalPlan): LogicalPlan = {
    val tables = Application.current.tables
    CacheRenewal(session, tables)
    tables.upToDate(plan)
  }

  private def bindTablesAndWrites(plan: LogicalPlan): LogicalPlan =
    plan
      .resolveOperators(MultiInsert.Binding)
      .resolveOperatorsUp(
        TableWrites.binding(isScript).orElse(Commands.Replacement).orElse(BindingTables)
      )

  private val BindingTables: PartialFunction[LogicalPlan, LogicalPlan] = {
    case relation: DataSourceV2Relation =>
      relation.table match {
        case PoolTable.Stored(snapshot, _) => StoredTable(snapshot, relation.output)
        case _ => relation
      }
    // Spark has copied a MERGE's source into a subquery, which is not analysed as one.
    case write: RowLevelWrite =>
      write.transformExpressions { case rows: SubqueryExpression =>
        rows.withNewPlan(rows.plan.resolveOperatorsUp(BindingTables))
      }
  }

  private def prepareToPlan(session: SparkSession, plan: LogicalPlan): LogicalPlan = {
    Application.current.settings.checkSession(key => session.conf.get(key, Settings.Sql(key)))
    ProgramSettings.SessionKeys.foreach(key => session.conf.set(key, Settings.Sql(key)))
    KnownLibraries.NeededSettings.foreach { case (key, value) => session.conf.set(key, value) }
    val experimental = session.experimental
    if (!experimental.extraOptimizations.contains(PlanRules.AfterSparksOptimizer)) {
      experimental.extraOptimizations :+= PlanRules.AfterSparksOptimizer
    }
    Application.current.tables.lostBy(plan).foreach { table =>
      throw new UserError(
        s"table $table was dropped, renamed or given other columns after this DataFrame or view " +
          "was made, or another table has taken its place: make it again"
      )
    }
    // A lake may be far larger than the pool's disks, so only what is listed or will pay is copied.
    def cached = Application.current.lakeCache.substitute(session, plan)
    val files = Application.current.fileTables
    // This JVM may fill a copy, and readers such as ORC's go by their JVM's time zone.
    if (!JvmZone.isThatOfTasks(Application.current.job)) plan
    else if (readsPathsInPlace) cached
    else files.asOneStatement(plan)(files.substitute(cached))
  }
}
