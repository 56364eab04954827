package carpool.spark.program.protocol

import java.lang.ref.Reference

import carpool.metadata.jobs.Redactor
import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.plan.JobSettings
import carpool.spark.stream.ShippedFiles
import com.google.common.cache.CacheBuilder
import org.apache.spark.carpool.ProgramEnvironment
import org.apache.spark.sql.internal.SQLConf

/**
 * Runs the methods that an SQL job calls through `java_method`, `reflect` and `try_reflect` in an
 * empty [[Workspace]] of that job. They then have their own system properties, defaults and working
 * folder, as a program's code has.
 */
private[spark] object JavaCalls {

  /** An executor is not told when a job ends. */
  private val MaxJobs = 256L

  private lazy val byJob =
    CacheBuilder.newBuilder.concurrencyLevel(1).maximumSize(MaxJobs).build[String, Workspace]()

  /** For an executor, and for a driver, which evaluates variables and queries of constants. */
  def install(): Unit = Interception.around(BytecodePatch.JavaCalls) { call =>
    if (ProgramEnvironment.current.nonEmpty) call.proceed()
    else {
      val job = Option(SQLConf.get.getConfString(JobSettings.CallerKey, null))
      val workspace = job.fold(newWorkspace())(byJob.get(_, () => newWorkspace()))
      try workspace.classLoader.environment.within(call.proceed())
      finally Reference.reachabilityFence(workspace)
    }
  }

  @volatile private var isAnyMade = false

  /** For a program's own process, which no other job may take over once [[wereMade]] holds. */
  def watch(): Unit = Interception.around(BytecodePatch.JavaCalls) { call =>
    isAnyMade = true
    call.proceed()
  }

  def wereMade: Boolean = isAnyMade

  private def newWorkspace(): Workspace = {
    ProgramEnvironment.separatePrograms
    new Workspace(ShippedFiles(Nil), NodeJars(Nil), Map.empty, Nil, interpreter = "", Redactor.NONE)
  }
}
