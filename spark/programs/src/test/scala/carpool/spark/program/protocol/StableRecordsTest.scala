package carpool.spark.program.protocol

import scala.util.Using

import carpool.spark.plan.{LocalSpark, SpillCounter}
import org.apache.spark.{HashPartitioner, Partition, TaskContext}
import org.apache.spark.carpool.Packer
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class StableRecordsTest {
  import StableRecordsTest._

  @Test
  def everyOperatorThatSpillsGivesTheSameSequenceAsWithAmpleMemory(): Unit = {
    val (ample, cramped) = (runAll(Nil), runAll(LocalSpark.Cramped :+ SpillsEarly))

    def those(holds: String => Boolean) = Operators.keys.filter(holds).mkString(" ")
    assertThat(those(name => ample(name).spilled || !cramped(name).spilled)).isEmpty()
    assertThat(those(name => cramped(name).records != ample(name).records)).isEmpty()
    assertThat(those(name => ample(name).records.sorted != ample(name).stock.sorted)).isEmpty()
  }

  @Test
  def totalsThatDoNotFitSeeEachValueAsItArrivedAndAreNeverMerged(): Unit =
    Using.resource(new LocalSpark(LocalSpark.Cramped :+ SpillsEarly: _*)) { spark =>
      val sc = spark.session.sparkContext
      def check[V](count: Int)(value: Int => V)(read: V => Int): Unit = {
        val keys = count / 2
        val totals = sc
          .range(0, count, 1, 1)
          .map(n => (n.toInt % keys, n.toInt))
          .partitionBy(One)
          .mapValues[Any](value)
          .combineByKey[List[Int]](
            (first: Any) => List(read(first.asInstanceOf[V])),
            (all: List[Int], next: Any) => all :+ read(next.asInstanceOf[V]),
            (_: List[Int], _: List[Int]) => Nil,
            One
          )
        val (records, spilled) = runPacked(totals.map(_.toString))
        assertThat(records == (0 until keys).map(k => (k, List(k, k + keys)).toString)).isTrue()
        assertThat(spilled).isTrue()
      }
      val box = Array(0)
      check(220000)(_.toString)(_.toInt)
      // These may change, or have no faithful copy, so their totals spill instead.
      check(40000) { n => box(0) = n; box }(_(0))
      check(40000)(Unserialisable.holding)(_.number)
      check(40000)(new Forgetful(_))(_.number)
      check[Any](40000)(n => if (n < 39000) n else Unserialisable.holding(n)) {
        case reused: Unserialisable.type => reused.number
        case plain => plain.asInstanceOf[Int]
      }
    }

  @Test
  def totalsOfObjectsComeBackWholeAndInTheSameOrder(): Unit = {
    def run(settings: Seq[(String, String)]) = Using.resource(new LocalSpark(settings: _*)) {
      spark =>
        val totals = spark.session.sparkContext
          .range(0, 80000, 1, 1)
          .map(n => (keyOf(n), n))
          .partitionBy(One)
          .mapValues(n => Array(1.0 / (n + 1)))
          .combineByKey[Sum](
            (first: Array[Double]) => new Sum(first(0)),
            (sum: Sum, next: Array[Double]) => new Sum(sum.value + next(0)),
            (_: Sum, _: Sum) => new Sum(Double.NaN),
            One
          )
        runPacked(totals.map { case (key, sum) => s"$key ${sum.value}" })
    }
    val (roomy, cramped) = (run(Nil), run(LocalSpark.Cramped :+ SpillsEarly))
    assertThat((roomy._2, cramped._2)).isEqualTo((false, true))
    assertThat(roomy._1.size).isEqualTo(20014)
    assertThat(cramped._1.zipAll(roomy._1, "", "").find(it => it._1 != it._2)).isEqualTo(None)
  }
}

private object StableRecordsTest {

  /** Java cannot serialise it, so it must be copied field by field. */
  private final class Sum(val value: Double)

  /** The keys k and -k - 1 have the same hash code, and half of the hash codes are negative. */
  private def keyOf(n: Long) = (n % 10007 * 429001) ^ -(n % 2)

  private object Unserialisable {
    var number = 0

    def holding(next: Int): Unserialisable.type = { number = next; this }
  }

  private final class Forgetful(@transient val number: Int) extends Serializable

  private val One = new HashPartitioner(1)
  private val SpillsEarly = "spark.shuffle.spill.initialMemoryThreshold" -> "65536"

  private val Operators = Map[String, RDD[(Int, Double)] => RDD[_]](
    "sums" -> (_.reduceByKey(One, _ + _)),
    "aggregates" -> (_.aggregateByKey(0.0, One)(_ + _, _ + _)),
    "groups" -> (_.groupByKey(One).mapValues(_.toList)),
    "cogroup" -> (pairs => pairs.cogroup(pairs.map(identity), One).mapValues(g => g._1.zip(g._2))),
    "distinct" -> (_.distinct(1)),
    "sort" -> (_.repartitionAndSortWithinPartitions(One))
  )

  final case class Result(records: Seq[String], spilled: Boolean, stock: Seq[String])

  def runAll(settings: Seq[(String, String)]): Map[String, Result] =
    Using.resource(new LocalSpark(settings: _*)) { spark =>
      val sc = spark.session.sparkContext
      val pairs = sc.range(0, 60000, 1, 1).map(n => ((n * 7919 % 20011).toInt, 1.0 / (n + 1)))
      Operators.transform { (_, operator) =>
        val rdd = operator(pairs.partitionBy(One)).map(_.toString)
        val stock = rdd.collect().toSeq
        val (records, spilled) = runPacked(rdd)
        Result(records, spilled, stock)
      }
    }

  /** Gives the records of the first partition, and whether it spilled. */
  private def runPacked(rdd: RDD[String]): (Seq[String], Boolean) = {
    rdd.count() // Makes its shuffles.
    val (code, split) = (new Packer()(rdd), new Packer()(rdd.partitions(0)))
    SpillCounter.watch(
      rdd.context
        .range(0, 1, 1, 1)
        .flatMap { _ =>
          val opened = Internals.deserialise[RDD[String]](code)
          opened.iterator(Internals.deserialise[Partition](split), TaskContext.get())
        }
        .collect()
        .toSeq
    )
  }
}
