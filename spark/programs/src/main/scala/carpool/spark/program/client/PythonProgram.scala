package carpool.spark.program.client

import java.lang.ProcessBuilder.Redirect
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}
import java.util.zip.CRC32

import scala.io.Source
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.common.UserError
import carpool.spark.commit.WriteRecorder
import carpool.spark.common.Settings
import carpool.spark.process.OwnVariables
import carpool.spark.program.compat.TryLease
import carpool.spark.program.protocol.{Interpreter, NodeFault, Workspace}
import carpool.spark.security.PythonGateway
import org.apache.spark.SPARK_VERSION_SHORT
import org.apache.spark.carpool.PythonZone

/** Runs a PySpark script against this JVM, as `spark-submit` would. */
private final class PythonProgram(workspace: Workspace, variables: Map[String, String]) {

  /** Gives its exit status. */
  def run(script: String, arguments: Seq[String], lease: Option[TryLease]): Int = {
    requirePySpark()
    // Other users can read a command line, but not this file.
    val argumentFile = Files.createTempFile("arguments", "")
    val argumentBytes = arguments.map(_ + 0.toChar).mkString.getBytes(UTF_8)
    Files.write(argumentFile, argumentBytes)
    val command = python(
      Seq(
        "-c",
        PythonProgram.Launcher,
        s"${workspace.folder.resolve(script)}",
        s"$argumentFile"
      ) ++ lease.map(it => s"${it.file}")
    )
    val checksum = new CRC32
    checksum.update(argumentBytes)
    command.environment.put("SCRIPT_ARGUMENTS_CRC", s"${checksum.getValue}")
    // This waits for ZooKeeper, and the gateway's port should not stand open without its script.
    WriteRecorder.current.foreach(_.beginProgram())
    // As in Spark, its JVM has them too: for ${env:NAME} in SQL, and for Hadoop's settings.
    val inJvm = OwnVariables.add(variables - "TZ")
    val gateway = PythonGateway.open()
    command.environment.putAll(gateway.environment.asJava)
    val process = command.redirectError(Redirect.INHERIT).start()
    val printing = new Thread(() => process.getInputStream.transferTo(System.out))
    printing.start()
    process.waitFor()
    // A process that the script left behind may hold the pipe open for ever. But time in which the
    // thread waits for the host does not count, or a slow host would lose the script's last lines.
    var millisLeft = PythonProgram.LastWordsMillis
    while (printing.isAlive && millisLeft > 0) {
      printing.join(PythonProgram.StepMillis)
      if (printing.getState == Thread.State.RUNNABLE) millisLeft -= PythonProgram.StepMillis
    }
    gateway.close()
    inJvm.close()
    Files.deleteIfExists(argumentFile)
    PythonZone.forget()
    process.exitValue
  }

  private def requirePySpark(): Unit =
    if (!Interpreter.hasPySpark(workspace.python, Map("PYTHONPATH" -> workspace.pythonPath))) {
      if (workspace.hasOwnPython)
        throw new UserError(
          s"the archive's ${workspace.folder.relativize(Path.of(workspace.python))} does not start on this node, or has " +
            s"no PySpark ${Interpreter.Release}x. Pack pyspark==$SPARK_VERSION_SHORT into it, or " +
            "name that release in $SPARK_HOME where you submit."
        )
      throw new NodeFault(
        s"${workspace.python} is missing on the program's node, or has no PySpark ${Interpreter.Release}x. " +
          s"Run `pip install pyspark==$SPARK_VERSION_SHORT` on every node, or choose with --python."
      )
    }

  private def python(arguments: Seq[String]): ProcessBuilder = {
    val command = new ProcessBuilder((workspace.python +: arguments).asJava)
    command.environment.putAll(
      (variables ++ variables
        .get("TZ")
        .map(zone => "SCRIPT_ZONE" -> PythonZone.known(PythonZone.variable(zone))) ++ Map(
        "PYTHONPATH" -> workspace.pythonPath,
        "PYSPARK_PYTHON" -> workspace.python,
        "PYTHONUNBUFFERED" -> "1",
        "TZ" -> PythonZone.known(PythonZone.variable(sys.props(Settings.TimeZoneKey))),
        "LC_ALL" -> "C.UTF-8",
        // The order of a set must not change a stage's code, or it would never be reused.
        "PYTHONHASHSEED" -> "0"
      )).asJava
    )
    command
  }
}

private object PythonProgram {
  private val LastWordsMillis = 10000L
  private val StepMillis = 100L

  private val Launcher =
    Using.resource(Source.fromURL(getClass.getResource("run_script.py")))(_.mkString)
}
