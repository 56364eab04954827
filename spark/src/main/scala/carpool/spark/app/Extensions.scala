package carpool.spark.app

import carpool.spark.Settings
import carpool.spark.plan.{DistinctsInQueryOrder, PruneFolders, StoredTable}
import org.apache.spark.sql.{SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier
import org.apache.spark.sql.catalyst.plans.logical.{CreateTableAsSelect, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** Makes a session's queries read the pool's tables and run as the pool's stages. */
final class Extensions extends (SparkSessionExtensions => Unit) {
  import Extensions._

  override def apply(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPostHocResolutionRule(_ => rule(bindTablesAndWrites))
    extensions.injectOptimizerRule(session => rule(CachedFrames.bypassPlain(session)))
    extensions.injectPreCBORule(session => rule(prepareToPlan(session, _)))
    extensions.injectPlannerStrategy(_ => StoredTable.Strategy)
    extensions.injectPlannerStrategy(_ => CachedFrames)
    extensions.injectColumnar { _ =>
      new ColumnarRule {
        override def preColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
          override def apply(plan: SparkPlan) = if (Locally.isOn) plan else PoolExec.around(plan)
        }
      }
    }
  }
}

private object Extensions {
  private def rule(rewrite: LogicalPlan => LogicalPlan) = new Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan) = if (Locally.isOn) plan else rewrite(plan)
  }

  private def bindTablesAndWrites(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case write: InsertIntoHadoopFsRelationCommand => WriteFiles(write)
    case create: CreateTableAsSelect if create.resolved && !create.ignoreIfExists =>
      create.name match {
        case ResolvedIdentifier(_: PoolCatalog, id)
            if Application.current.writes.isOfEarlierAttempts(id.name) =>
          CreateAgain(id.name.toLowerCase, create.query)
        case _ => create
      }
    case relation: DataSourceV2Relation =>
      relation.table match {
        case PoolCatalog.Stored(snapshot) => StoredTable(snapshot, relation.output)
        case _ => relation
      }
  }

  private def prepareToPlan(session: SparkSession, plan: LogicalPlan): LogicalPlan = {
    (Settings.Sql -- Settings.Free).foreach { case (key, value) => session.conf.set(key, value) }
    val experimental = session.experimental
    if (!experimental.extraOptimizations.contains(DistinctsInQueryOrder)) {
      experimental.extraOptimizations ++= Seq(DistinctsInQueryOrder, PruneFolders)
    }
    Application.current.fileTables.substitute(plan)
  }
}
