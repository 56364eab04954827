package carpool.spark.program.protocol

import java.time.{Clock, Instant, LocalDate, ZoneId, ZoneOffset}

import scala.util.Try

import javassist.CtBehavior
import javassist.expr.{ExprEditor, MethodCall}
import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.plan.rules.WithDate
import org.apache.spark.sql.catalyst.expressions.{Cast, CurrentBatchTimestamp}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.types.{StringType, TimestampType}

/**
 * The time that SQL sees in this process. It is the real one, unless a script or a retry has set another. Spark
 * reads it while it parses, analyses and optimises, also in stored views and in columns' defaults, so
 * no change to a statement's text or plan would reach every use.
 */
object SparkClock {
  private val Self = getClass.getName.stripSuffix("$")

  @volatile private var fixed = Option.empty[Instant]
  private var creepsUntil = Option.empty[Instant]

  @volatile private var watcher = Option.empty[LogicalPlan => Unit]

  def isSet: Boolean = fixed.nonEmpty

  /** Until this is called, [[at]] has no effect on Spark. */
  def install(): Unit = patched

  /** Delta Lake's `MERGE` reads the clock itself. Call this once for each class loader. */
  def installInDelta(program: ClassLoader): Unit = {
    val patch = BytecodePatch.DeltaMergeClock
    for (rule <- Try[Class[_]](Class.forName(patch.className, false, program)))
      Interception.change(patch.on(rule)) { code =>
        redirect(code)
        code.insertBefore(s"$Self.show($$args);")
      }
  }

  /** All threads see that time while `body` runs. */
  def at[T](time: Instant)(body: => T): T = {
    fixed = Some(time)
    try body
    finally fixed = None
  }

  /** From now on each reading gives a microsecond more than the last, until it has come to `end`. */
  def creep(start: Instant, end: Instant): Unit = {
    install()
    synchronized { fixed = Some(start); creepsUntil = Some(end) }
  }

  /** From now on `check` sees each query just before Spark puts the time into it, and may throw. */
  def watch(check: LogicalPlan => Unit): Unit = {
    install()
    watcher = Some(check)
  }

  def stopWatching(): Unit = watcher = None

  /** For the patched methods that put the time into a plan, which is among their arguments. */
  def show(arguments: Array[AnyRef]): Unit =
    for (check <- watcher) arguments.collect { case plan: LogicalPlan => plan }.foreach(check)

  /** For the patched methods. */
  def in(zone: ZoneId): Clock = synchronized {
    fixed = fixed.map(time => if (creepsUntil.exists(time.isBefore)) time.plusNanos(1000) else time)
    fixed.fold(Clock.system(zone))(Clock.fixed(_, zone))
  }

  /**
   * For the patched optimiser. A task would give the real date to a text such as `08:30`, and a stream
   * gives each batch the real time. A batch that is repeated from a checkpoint keeps an earlier one.
   */
  def withDates(plan: LogicalPlan): LogicalPlan = fixed.fold(plan) { time =>
    def isAnotherDate(zone: ZoneId) = LocalDate.ofInstant(time, zone) != LocalDate.now(zone)
    plan.transformDownWithSubqueries { case operator =>
      operator.transformExpressionsUp {
        case batch: CurrentBatchTimestamp if batch.timestampMs > time.toEpochMilli =>
          batch.copy(timestampMs = time.toEpochMilli)
        case cast @ Cast(text, TimestampType, Some(_), _)
            if text.dataType.isInstanceOf[StringType] && !text.isInstanceOf[WithDate] &&
              Seq(cast.zoneId, ZoneOffset.UTC).exists(isAnotherDate) =>
          val dated = WithDate(text, DateTimeUtils.instantToMicros(time), cast.zoneId.getId)
          cast.withNewChildren(Seq(dated))
      }
    }
  }

  /** Makes a method read this clock, and run the Java statements `before` each time. */
  private[protocol] def redirect(code: CtBehavior, before: String = ""): Unit =
    code.instrument(new ExprEditor {
      override def edit(call: MethodCall): Unit =
        if (call.getMethodName == "now" && call.getClassName.startsWith("java.time.")) {
          val zone = if (call.getSignature.startsWith("()")) "java.time.ZoneOffset.UTC" else "$1"
          call.replace(s"{ $before $$_ = ${call.getClassName}.now($Self.in($zone)); }")
        }
    })

  private lazy val patched: Unit = {
    DateReads.patched
    BytecodePatch.SqlClock.foreach(Interception.change(_)(redirect(_)))
    Interception.change(BytecodePatch.OptimiserClock) { code =>
      redirect(code)
      code.insertBefore(s"{ $Self.show($$args); $$1 = $Self.withDates($$1); }")
    }
  }
}
