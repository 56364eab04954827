package carpool.spark.executors

import java.io.IOException

import scala.collection.mutable
import scala.concurrent.Future
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Random

import carpool.node.process.ExecutorOrders
import carpool.node.process.ExecutorOrders.{Order, Report, State, Status}
import org.apache.spark.scheduler.carpool.{ExecutorNeed, ExecutorRoster}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test

/** The real admission and launches, with a model of the daemons and a clock that the tests turn. */
class ExecutorSetsTest {
  private var nowMillis = 0L
  private var room = 1
  private val queuesByRun = mutable.Map.empty[Long, String]
  private val silentNodes = mutable.Set.empty[Int]
  private val brokenNodes = mutable.Set.empty[Int]

  private final class Process(val node: Int) {
    var state = State.RUNNING
  }
  private val processes = mutable.LinkedHashMap.empty[String, Process]
  private val setOf = mutable.Map.empty[String, String]
  private val dismissed = mutable.Set.empty[String]
  private val withState = mutable.Set.empty[String]
  private val restarts = mutable.Map.empty[Int, Long].withDefaultValue(0)
  private var calls = 0

  private val roster = new ExecutorRoster {
    // An id is random, and may have been that of an executor which the daemon has long forgotten.
    override def enrol(executorId: String, set: String): Unit = {
      processes -= executorId
      dismissed -= executorId
      setOf(executorId) = set
    }
    override def connected: Map[String, Boolean] = running.transform((id, _) => !dismissed(id))
    override def holdsState(executorId: String): Boolean = withState(executorId)
    override def dismiss(executorId: String): Unit = dismissed += executorId
    override def forget(executorId: String): Unit = ()
  }

  private def daemon(node: Option[Int], message: ExecutorOrders): Future[Report] =
    if (silentNodes(node.get)) Future.failed(new IOException("no answer"))
    else {
      calls += 1
      val orders = message.orders.asScala
      for ((id, its) <- running if its.node == node.get && !orders.contains(id))
        its.state = State.LOST
      for ((id, order) <- orders) {
        val its = processes.getOrElseUpdate(id, new Process(node.get))
        if (brokenNodes(its.node)) its.state = State.LOST
        if (order == Order.STOP && its.state == State.RUNNING) its.state = State.STOPPED
      }
      val report = orders.keys.map(id => id -> new Status(processes(id).state, 0))
      Future.successful(new Report(report.toMap.asJava, restarts(node.get)))
    }

  private val sets =
    new ExecutorSets(new Launches(1, roster, daemon), () => room, Some(_), () => nowMillis)

  private final class Tasks(need: ExecutorNeed, on: Int*)
      extends ExecutorDemand(need, on.toSet, Set.empty) {
    val failures = mutable.Set.empty[Int]
    var isRefused = false
    override def queue: String = queuesByRun.getOrElse(need.run, super.queue)
    override def isWaitingOn(node: Int): Boolean = !failures(node)
    override def failOn(node: Int, reason: String): Unit = failures += node
    override def refuse(reason: String): Unit = isRefused = true
    def canRun: Boolean = on.forall(readyOn(_).isCompleted)
    sets.add(this)
  }

  private def program(run: Long, workspace: Int = 0) =
    ExecutorNeed(s"job $run.$workspace", ExecutorNeed.Jar, run, "")
  private def script(run: Long) = program(run).copy(kind = ExecutorNeed.Script)
  private def libraries(run: Long) = ExecutorNeed("iceberg", ExecutorNeed.Libraries, run, "")

  private def running = processes.filter(_._2.state == State.RUNNING).toMap
  private def runningSets = running.keySet.map(setOf)

  private def pass(time: FiniteDuration): Unit =
    for (_ <- 0L until time.toMillis by ExecutorSets.TickMillis) {
      nowMillis += ExecutorSets.TickMillis
      sets.tick()
    }

  private def end(run: Long, awaited: String*): Map[String, State] = {
    val endings = sets.end(run, awaited.toSet)
    pass(25.seconds)
    endings.value.fold(Map.empty[String, State])(_.get.map { case (id, its) => id -> its.state })
  }

  @Test def aSetWaitsForRoomOnAllNodesEvenIfItWantsOthers(): Unit = {
    val (first, second) = (new Tasks(program(1), 0, 1), new Tasks(program(2), 2))
    pass(5.minutes)
    assertTrue(first.canRun && !second.canRun && sets.isWaiting(2))

    first.close()
    assertEquals(Seq(State.STOPPED, State.STOPPED), end(1).values.toSeq)
    assertTrue(second.canRun && !sets.isWaiting(2))
  }

  @Test def jobsThatKeepASetOfLibrariesBusyTakeTurnsWithOneThatWaits(): Unit = {
    var flow = List(new Tasks(libraries(1), 0))
    pass(5.seconds)
    val other = new Tasks(script(100), 0)
    // Each job of the flow begins before the last has ended.
    for (run <- 2L to 10L) {
      flow ::= new Tasks(libraries(run), 0)
      pass(15.seconds)
      flow.tail.filter(_.canRun).foreach(_.close())
    }
    assertTrue(other.canRun && !flow.head.canRun && sets.isWaiting(10))

    other.close()
    end(100)
    assertTrue(flow.forall(_.canRun))
  }

  @Test def aJobWhoseStageIsRunningGetsExecutorsForItsLostInputsWhileAnotherSetWaits(): Unit = {
    val reducers = new Tasks(libraries(1), 0)
    pass(5.seconds)
    val other = new Tasks(script(2), 0)
    pass(5.minutes)

    val maps = new Tasks(libraries(1), 1)
    pass(5.seconds)
    assertTrue(reducers.canRun && maps.canRun && !other.canRun)
  }

  @Test def aQueuesFirstSetDoesNotWaitUnlessThereAreTwiceTooMany(): Unit = {
    queuesByRun ++= Seq(1L -> "etl", 2L -> "etl", 3L -> "bi", 4L -> "ml")
    val all = (1L to 4L).map(run => new Tasks(program(run), 0))
    pass(5.minutes)
    assertEquals(Seq(true, false, true, false), all.map(_.canRun))
  }

  @Test def anIdleScriptKeepsItsExecutorsUntilAnotherHasWaitedForThem(): Unit = {
    val first = new Tasks(script(1), 0)
    pass(1.second)
    first.close()
    pass(9.minutes)
    val again = new Tasks(script(1), 0)
    assertTrue(again.canRun)

    again.close()
    val other = new Tasks(program(2), 0)
    pass(ExecutorNeed.Script.patience - 1.second)
    assertFalse(other.canRun)
    pass(3.seconds)
    assertTrue(other.canRun)
    assertEquals(Seq(State.STOPPED), end(1).values.toSeq)
  }

  @Test def anIdleJarKeepsItsExecutorsAndAnotherRunsBesideThem(): Unit = {
    val first = new Tasks(program(1), 0)
    pass(1.second)
    first.close()
    val other = new Tasks(program(2), 0)
    pass(29.seconds)
    assertFalse(other.canRun)
    pass(3.seconds)
    assertTrue(other.canRun)

    pass(1.hour)
    assertTrue(new Tasks(program(1), 0).canRun)
    assertEquals(2, processes.size)
  }

  @Test def jarsThatWaitForAnotherJobGiveWayAtLastAndFailIfTheyComeBack(): Unit = {
    for (run <- 1 to 2) {
      val tasks = new Tasks(program(run), 0)
      pass(1.minute)
      tasks.close()
    }
    withState ++= running.keys
    val third = new Tasks(program(3), 0)
    pass(9.minutes)
    assertFalse(third.canRun)
    pass(2.minutes)
    assertTrue(third.canRun)

    val (ousted, spared) = (new Tasks(program(1), 0), new Tasks(program(2), 0))
    assertTrue(ousted.isRefused && spared.canRun)
  }

  @Test def anIdleJarIsSparedWhileAJobThatWorksWillMakeRoom(): Unit = {
    val first = new Tasks(program(1), 0)
    pass(1.second)
    first.close()
    new Tasks(program(2), 0)
    val third = new Tasks(program(3), 0)
    pass(1.hour)
    assertFalse(third.canRun)
    assertTrue(new Tasks(program(1), 0).canRun)
    assertEquals(2, processes.size)
  }

  @Test def jobsWithEqualLibrariesShareExecutorsThatGiveWayAtOnceWhenAllHaveEnded(): Unit = {
    for (run <- 1 to 3) {
      val tasks = new Tasks(libraries(run), 0)
      pass(1.second)
      assertTrue(tasks.canRun)
      tasks.close()
      end(run)
    }
    assertEquals((1, Set("iceberg")), (processes.size, runningSets))

    val jar = new Tasks(program(4), 0)
    pass(2.seconds)
    assertTrue(jar.canRun)
    assertEquals(Set("job 4.0"), runningSets)
  }

  @Test def idleLibrariesEndByThemselvesAndCostNoCallsMeanwhile(): Unit = {
    val tasks = new Tasks(libraries(1), 0)
    pass(2.seconds)
    tasks.close()
    val before = calls
    pass(9.minutes)
    assertEquals((before, 1), (calls, running.size))
    pass(2.minutes)
    assertEquals(Map.empty, running)
  }

  @Test def aProgramDoesNotWaitForItself(): Unit = {
    val (later, lostInput) = (new Tasks(program(1, 1), 0), new Tasks(program(1, 0), 0))
    pass(2.seconds)
    assertTrue(later.canRun && lostInput.canRun)
  }

  @Test def aLostExecutorIsReplacedAndTheProgramsEndTellsOfIt(): Unit = {
    new Tasks(program(1), 0)
    pass(1.second)
    running.values.foreach(_.state = State.LOST)
    pass(2.seconds)

    assertEquals(processes.keys.zip(Seq(State.LOST, State.STOPPED)).toMap, end(1))
    assertEquals(2, processes.size)
  }

  @Test def aJarGoesOnWithoutAnExecutorOnlyIfThatHeldNoStateOrItsNodeWentDown(): Unit = {
    room = 9
    val ends = Map[String, String => Unit](
      "it died" -> (processes(_).state = State.LOST),
      "it was dropped or retired" -> (dismissed += _),
      "its lease ran out while its node was silent" -> { id =>
        silentNodes += 0
        processes(id).state = State.LOST
        pass(1.minute)
        silentNodes -= 0
      },
      "its node went down" -> { id =>
        processes(id).state = State.LOST
        restarts(0) += 1
      }
    )
    val cases = for (hasState <- Seq(false, true); end <- ends) yield hasState -> end
    for (((hasState, (how, end)), run) <- cases.zipWithIndex) {
      val early = new Tasks(program(run), 0)
      pass(1.second)
      val id = running.keys.find(setOf(_) == early.need.set).get
      if (hasState) withState += id
      end(id)
      pass(3.seconds)

      val isLost = hasState && how != "its node went down"
      assertEquals(isLost, sets.stateOf(early.need).isInstanceOf[ExecutorNeed.Lost], how)
      assertEquals((isLost, isLost), (early.isRefused, new Tasks(early.need, 0).isRefused), how)
      this.end(run)
    }
  }

  @Test def theTasksOfANodeThatCannotStartAnExecutorFail(): Unit = {
    brokenNodes += 1
    val tasks = new Tasks(program(1), 0, 1)
    pass(5.seconds)
    assertEquals((Set(1), 2), (tasks.failures.toSet, processes.size))
  }

  @Test def aProgramThatHasEndedGetsNoExecutor(): Unit = {
    val early = new Tasks(program(1), 0)
    pass(1.second)
    end(1)
    val late = new Tasks(program(1), 1)
    pass(1.second)
    assertTrue(early.isRefused && late.isRefused && running.isEmpty)
  }

  @Test def anExecutorOnASilentNodeIsGivenUpAndIsKilledWhenTheNodeReturns(): Unit = {
    new Tasks(program(1), 0)
    pass(1.second)
    silentNodes += 0
    assertEquals(Seq(State.LOST), end(1).values.toSeq)

    silentNodes -= 0
    pass(2.seconds)
    assertEquals(Map.empty, running)
  }

  @Test def oneWithHooksIsAwaitedForAsLongAsItIsConnected(): Unit = {
    new Tasks(program(1), 0)
    pass(1.second)
    silentNodes += 0
    val endings = sets.end(1, running.keySet)
    pass(1.minute)
    silentNodes -= 0
    pass(2.seconds)
    assertEquals(Seq(State.STOPPED), endings.value.get.get.values.map(_.state).toSeq)
  }

  /** No program ever ends, so only the idle ones can make room. Two are jars, which keep theirs. */
  @Test def everyDemandIsMetAndNoNodeEverHasTooManyExecutors(): Unit = for (jars <- Seq(0, 2)) {
    val (random, victims) = (new Random(1), new Random(2))
    val struckAtMillis = mutable.Map.empty[Int, Long]
    room = 2
    var open = Map.empty[Int, Tasks]
    for (step <- 0 until 6000) {
      val run = random.nextInt(8)
      if (step < 3000 && !open.contains(run)) {
        val need = if (run < jars) program(run, 1) else if (run < 5) script(run) else libraries(run)
        open += run -> new Tasks(need, random.shuffle(List(0, 1, 2)).take(2): _*)
      } else if (open.get(run).exists(_.canRun)) {
        open(run).close()
        open -= run
      }
      if (random.nextInt(50) == 0)
        for (
          it <- victims.shuffle(processes.values.toList.filter(_.state == State.RUNNING)).take(1)
        ) {
          it.state = State.LOST
          struckAtMillis(it.node) = nowMillis
        }
      pass(random.nextInt(3000).millis)
      assertTrue(running.values.groupBy(_.node).values.forall(_.size <= room + jars))
      // Tasks fail if their executor is lost before it has registered, and their stage sends them again.
      for ((run, tasks) <- open if tasks.failures.nonEmpty) {
        assertTrue(tasks.failures.forall(node => nowMillis - struckAtMillis(node) < 5000))
        tasks.close()
        open += run -> new Tasks(tasks.need, tasks.nodes.toSeq: _*)
      }
    }
    assertEquals(Map.empty, open)
  }
}
