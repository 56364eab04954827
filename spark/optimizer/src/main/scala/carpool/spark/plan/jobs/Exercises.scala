package carpool.spark.plan.jobs

import carpool.metadata.jobs.{Decisions, Job}
import org.apache.spark.sql.SparkSession

/**
 * Jobs that need no table, and that use the commonest types and operators. They are run for what
 * they make a JVM load and compile: their results mean nothing.
 */
object Exercises {
  private val Queries = Seq(
    """select id, name, price, at, weight,
      |  row_number() over in_order as place,
      |  lag(name) over in_order as before,
      |  sum(size) over in_order as so_far,
      |  max(weight) over (partition by team) as most
      |from items window in_order as (partition by team order by at, id)""",
    """select a.colour, to_date(b.at) as day, count(distinct a.name) as names,
      |  sum(a.price * b.size) as total, avg(b.weight) as mean, min(b.at) as first
      |from items a left join items b on a.id = b.team and b.flag
      |where a.colour in ('red', 'green') or a.size between 3 and 50
      |group by 1, 2 having count(*) > 0""",
    """select team, substr(name, 2, 4) as code, count(*) as n, round(sum(weight), 2) as w,
      |  sum(case when flag then 1 else coalesce(size, 0) end) as points
      |from items where team not in (7, 11) and year(at) > 1970
      |group by 1, 2 order by n desc, team, code"""
  )

  val Count: Int = Queries.size

  /** Blocks. Plans with another `salt` share no stage with this one. */
  def plan(
      session: SparkSession,
      index: Int,
      partitions: Int,
      rowsPerPartition: Int,
      salt: String
  ): JobPlan = {
    val text = s"with items as (${items(partitions, rowsPerPartition)}) ${Queries(index)}"
    val decisions = new Decisions(partitions, salt, java.util.Map.of())
    JobPlan(session, new Job("exercise", "sql", text.stripMargin), Nil, _ => decisions)
  }

  /** Shuffled, so that operators read them from blocks, as they read a table. */
  private def items(partitions: Int, rowsPerPartition: Int): String = {
    val rows = partitions.toLong * rowsPerPartition
    s"""select /*+ repartition($partitions, id) */ id,
       |  pmod(xxhash64(id), ${rows / 8 + 1}) as team,
       |  concat('n', hex(hash(id))) as name,
       |  elt(int(pmod(hash(id), 3)) + 1, 'red', 'green', 'blue') as colour,
       |  if(id % 13 = 0, null, pmod(hash(id, 1), 90)) as size,
       |  cast(pmod(hash(id, 2), 100000) / 100 as decimal(10, 2)) as price,
       |  hash(id, 3) / 1e6 as weight,
       |  timestamp_seconds(1000000000 + id * 7 + pmod(hash(id, 4), 5000)) as at,
       |  id % 3 = 0 as flag
       |from range(0, $rows, 1, $partitions)""".stripMargin
  }
}
