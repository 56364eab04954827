package carpool.spark.plan

import carpool.spark.plan.rules.{RepeatedReads, UserFunctions, WithoutCodegen}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.execution.joins.BaseJoinExec
import org.apache.spark.sql.execution.window.WindowExecBase

/**
 * Answers "may this part of the query change?" for every rule that lays out rows otherwise. Such a rule
 * may break ties, round sums and draw random numbers differently. So it must leave alone whatever has a
 * second copy that has to give the very same rows:
 *
 *   - a cached query, of which each reader has a copy;
 *   - what a subquery computes too, since subqueries are never changed;
 *   - [[RepeatedReads]];
 *   - users' code that two parts of the query read.
 *
 * For one thread at a time.
 *
 * @param query with its exchanges, and without code generation
 */
final class FixedParts(query: SparkPlan) {
  private val canonical = new CanonicalPlans

  /** Whether the operator must stay as it is, with all beneath it. */
  def contains(operator: SparkPlan): Boolean =
    CachedTables.isRoot(operator) || repeatedReads.isOne(operator) || (operator match {
      case _: Exchange => readTwice.nonEmpty && readTwice(canonical.of(operator))
      case _ =>
        isJoinOrWindow(operator) && inSubqueries.nonEmpty && inSubqueries(canonical.of(operator))
    })

  /**
   * For a rule that does not ask about each operator: whether it may change any shuffle of the query.
   * It must itself keep away from users' code.
   */
  def allowsNewShuffles: Boolean = allowsChangesTo(_ => true)

  /** The same, for a rule that changes only joins and windows. */
  def allowsNewJoinsAndWindows: Boolean = allowsChangesTo(isJoinOrWindow)

  /** The levels of a recursion are planned later, and may hold a copy of anything. */
  private def allowsChangesTo(isChanged: SparkPlan => Boolean) =
    !query.subqueriesAll.exists(_.exists(isChanged)) && !query.exists(CachedTables.isRoot) &&
      !Recursion.isIn(query) && !repeatedReads.areAny

  private lazy val repeatedReads = new RepeatedReads(
    query,
    {
      case scan: ChunkScan => scan.snapshot.table.name
      case other => other.nodeName
    }
  )

  private lazy val readTwice = {
    val all = query.collectWithSubqueries {
      case exchange: Exchange if UserFunctions.areIn(exchange) => canonical.of(exchange)
    }
    all.diff(all.distinct).toSet
  }

  private lazy val inSubqueries = query.subqueriesAll
    .flatMap(WithoutCodegen(_).collect { case operator if isJoinOrWindow(operator) => operator })
    .map(canonical.of)
    .toSet

  private def isJoinOrWindow(operator: SparkPlan) =
    operator.isInstanceOf[BaseJoinExec] || operator.isInstanceOf[WindowExecBase]
}
