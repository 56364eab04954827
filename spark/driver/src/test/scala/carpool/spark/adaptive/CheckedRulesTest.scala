package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.adaptive.Decision.Made
import carpool.spark.plan.{ByStripes, ChunkScan, Draft, KeyStripes, LastStage, StripedColumn}
import carpool.spark.plan.rules.{PlanFlaws, PlanRule, RuleLog, RuleRunner}
import carpool.spark.task.{Choice, InputCountExec}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{LeafExpression, Predicate}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution.{CoalesceExec, FilterExec, ProjectExec, SortExec, SparkPlan}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.joins.SortMergeJoinExec
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertSame, assertThrows, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** A faulty rule is caught from its plan alone, and fails no job. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CheckedRulesTest {
  private var jobs: LocalJobs = _
  private var draft: Draft = _

  private def plan = draft.executed

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    jobs.load("t", "SELECT id, id AS k, id AS j FROM range(10)")
    val join = jobs.plan("SELECT a.id, b.id AS other FROM t a JOIN t b USING (k, j)")
    draft = join.stages.asInstanceOf[LastStage].draft.get
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def withLeft(change: PartialFunction[SparkPlan, SparkPlan], isSkewJoin: Boolean = false) =
    plan.transformUp { case join: SortMergeJoinExec =>
      join.copy(left = join.left.transformUp(change), isSkewJoin = isSkewJoin)
    }

  private def invalidPlans = {
    val byOneKey: PartialFunction[SparkPlan, SparkPlan] = {
      case exchange @ ShuffleExchangeExec(HashPartitioning(keys, count), _, _, _) =>
        exchange.copy(outputPartitioning = HashPartitioning(keys.take(1), count))
    }
    Seq(
      withLeft { case sort: SortExec => sort.child } -> "does not get its rows in order",
      withLeft { case exchange: ShuffleExchangeExec => exchange.child } -> "the partitions",
      withLeft(byOneKey) -> "the partitions",
      withLeft(byOneKey, isSkewJoin = true) -> "the partitions",
      withLeft { case sort: SortExec => ProjectExec(sort.output.tail, sort) } -> "no child gives",
      ProjectExec(plan.output.reverse, plan) -> "the columns are"
    )
  }

  private def lenient = new AdaptiveContext(draft, None, LenientRunner)

  private val LenientRunner = new RuleRunner(isStrict = false)
  private val Optional = PlanRule.optional("Rule", PlanRule.ChangesBytes, ())

  private def run(runner: RuleRunner, rule: PlanRule[Unit] = Optional)(rewrite: => SparkPlan) =
    runner(Seq(rule), plan, PlanFlaws.inAQuery)((_, _) => rewrite)

  @Test def anInvalidPlanFailsATest(): Unit = for ((invalid, flaw) <- invalidPlans) {
    val failure = assertThrows(classOf[IllegalStateException], () => run(RuleRunner)(invalid))
    assertTrue(failure.getMessage.contains(flaw), failure.getMessage)
  }

  @Test def stripesOnOneSideOfAJoinAreInvalid(): Unit = {
    val join = jobs.plan("SELECT a.id, b.j FROM t a JOIN t b USING (k)").physical
    val column = join.collectFirst { case scan: ChunkScan =>
      StripedColumn(scan.snapshot, 1, 8)
    }.get
    def striped(sides: Set[String]) = join.transformUp {
      case exchange @ ShuffleExchangeExec(HashPartitioning(Seq(key), _), rows, _, _)
          if rows.output.exists(it => sides(it.name)) =>
        exchange.copy(outputPartitioning = ByStripes(key, column))
    }
    assertEquals(Nil, KeyStripes.flaws(join, striped(Set("id", "j"))))
    assertTrue(KeyStripes.flaws(join, striped(Set("j"))).head.contains("the partitions"))
  }

  /** The table is in order of each column, so only the validation notices a missing sort. */
  @Test def theOperatorsOfABoundStageGetTheirRowsInOrder(): Unit = for (
    sql <- Seq(
      "SELECT a.id, b.j FROM t a JOIN t b USING (k)",
      "SELECT id, rank() OVER (PARTITION BY k ORDER BY j) FROM t"
    )
  ) jobs.checked(sql)

  @Test def operatorsWhoseShufflesAreSpeltOutAreValid(): Unit = {
    val joins =
      for (kind <- Seq("FULL", "LEFT", "RIGHT", "SEMI", "ANTI"); side <- Seq("a", "b"))
        yield s"SELECT /*+ BROADCAST($side) */ a.k FROM t a $kind JOIN t b ON a.k + 6 < b.k"
    val limits = Seq("k LIMIT 4", "j DESC LIMIT 4 OFFSET 1", "k LIMIT 20000")
      .map(order => s"SELECT k FROM t ORDER BY $order")
    for (rows <- joins ++ limits)
      jobs.checked(s"SELECT k, rank() OVER (ORDER BY k) FROM ($rows)", Map.empty)
  }

  @Test def anInvalidPlanIsDroppedWithItsChoices(): Unit = for ((invalid, _) <- invalidPlans) {
    val context = lenient
    val decision = context.checked(Optional, plan) { own =>
      own.record(Choice(Choice.Broadcasts, "a join", Nil))
      Made(invalid)
    }
    assertSame(plan, decision.await(jobs.newReference().fetch))
    assertEquals(Nil, context.choices)
  }

  private def sampling(context: AdaptiveContext) =
    context.rowsOf(InputCountExec(draft.cut(plan))).map[SparkPlan](_ => Seq(plan)(-1))

  @Test def aRuleThatThrowsBeforeOrAfterItsSampleLeavesThePlan(): Unit = {
    val fetch = jobs.newReference().fetch _
    assertSame(plan, run(LenientRunner)(Seq(plan)(-1)))
    assertSame(plan, lenient.checked(Optional, plan)(_ => Made(Seq(plan)(-1))).await(fetch))
    assertSame(plan, lenient.checked(Optional, plan)(sampling).await(fetch))
    val redrafting = Optional.copy(code = sampling(_: AdaptiveContext).map[Draft](_ => null))
    assertSame(draft, lenient.redrafted(redrafting).await(fetch).draft)
  }

  @Test def aRuleThatIsLeftOutIsLoggedAndARequiredOneFailsTheJob(): Unit = {
    val log = new RuleLog
    log.watch(run(LenientRunner)(invalidPlans.head._1))
    assertEquals((Seq("Rule"), false), (log.failures.map(_._1), log.hasFired(Optional)))
    assertThrows(
      classOf[IllegalStateException],
      () => run(LenientRunner, Optional.copy(isRequired = true))(invalidPlans.head._1)
    )
  }

  @Test def aRuleWhoseCodeDoesNotCompileIsTakenBackSoThatFiltersKeepTheirGuards(): Unit = {
    val guarded = "SELECT id FROM range(5) WHERE id <> 0 AND 8 / id > 2 AND 8 / id < 8"
    val stage = jobs.session.sql(guarded).queryExecution.sparkPlan
    def ids(runner: RuleRunner, sendsBytecode: Boolean) = jobs.session.withActive {
      val rows = runner.compiled(Seq(Optional), stage, sendsBytecode) { (_, before) =>
        FilterExec(CheckedRulesTest.WrongCode(), before)
      }
      rows.map(_.getLong(0)).collect().toSeq
    }
    for (sendsBytecode <- Seq(true, false)) {
      assertEquals(Seq(2L, 3L), ids(LenientRunner, sendsBytecode))
      assertThrows(classOf[IllegalStateException], () => ids(RuleRunner, sendsBytecode))
    }
  }

  @Test def aRuleThatHidesAGuardedScanFromItsJoinIsFlawed(): Unit = {
    jobs.load("days", "SELECT id, string(id) code, int(id DIV 5) day FROM range(10)", 2, "day")
    val sql = """SELECT /*+ BROADCAST(t) */ d.id FROM days d JOIN t ON day = k
                |WHERE j > 0 AND int(code) > 0""".stripMargin
    val sound = jobs.plan(sql).stages.asInstanceOf[LastStage].draft.get.executed
    val hiding = sound.transformUp {
      case filter: FilterExec if filter.output.exists(_.name == "day") => CoalesceExec(1, filter)
    }
    assertEquals(Nil, GuardedScans.hidden(sound, ProjectExec(sound.output, sound)))
    assertEquals(1, GuardedScans.hidden(sound, hiding).size)
  }

  @Test def aSampleThatFailsStillFailsTheJob(): Unit = assertThrows(
    classOf[java.io.IOException],
    () => lenient.checked(Optional, plan)(sampling).await(_ => throw new java.io.IOException)
  )
}

private object CheckedRulesTest {
  final case class WrongCode() extends LeafExpression with Predicate {
    override def nullable: Boolean = false
    override def eval(input: InternalRow): Any = true
    override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode =
      ev.copy(code = code"undeclared++;")
  }
}
