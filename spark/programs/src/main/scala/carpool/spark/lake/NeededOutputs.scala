package carpool.spark.lake

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.AliasIdentifier
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, SubqueryAlias}

/** Keeps a metastore's table from being read in place of an output that the job needs. */
object NeededOutputs {

  /** @param isOutput whether the job needs an output under that name, and that output is a table */
  def refuseNamesakes(plan: LogicalPlan, isOutput: String => Boolean): Unit = plan.foreach {
    case SubqueryAlias(AliasIdentifier(table, Seq("spark_catalog", database)), _) =>
      for (name <- Seq(table, s"$database.$table").find(isOutput)) {
        throw new UserError(
          s"$name is both an output that this job needs and the metastore's table $database.$table. " +
            "Give the need another name, as in needs = { other = \"JOB\" }, and read the output " +
            "as carpool.default.other"
        )
      }
    case _ =>
  }
}
