package carpool.spark.plan.exchanges

/**
 * What a front end knows of a query, and its plan does not show. A rule that cannot serve every
 * program's query tests this itself.
 *
 * @param isOnlySaved whether its rows go straight to files or a table, so that no code of a program's
 *   sees its partitions
 * @param isObserved whether `observe()` counts the rows that pass some of its operators
 */
final case class QueryUse(isOnlySaved: Boolean, isObserved: Boolean)

object QueryUse {
  val OfAnSqlJob: QueryUse = QueryUse(isOnlySaved = true, isObserved = false)
}
