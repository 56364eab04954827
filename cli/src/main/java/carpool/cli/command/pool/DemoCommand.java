package carpool.cli.command.pool;

import carpool.cli.command.Child;
import carpool.cli.demo.Demo;
import carpool.cli.host.Folders;
import carpool.cli.host.LinkRate;
import carpool.cli.host.LocalPool;
import carpool.metadata.common.UserError;
import carpool.metadata.common.Variable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = {
      "Run a few jobs uncoded and coded, and compare bytes and time.",
      "It makes its own data and pool, and leaves nothing behind."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  carpool demo", "  carpool demo --rows 10000000 --link 50mbit"})
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "How much data to make. Default: ${DEFAULT-VALUE}.")
  private int rows = 3_000_000;

  @Option(
      names = "--link",
      paramLabel = "RATE",
      description = "The link's speed. Default: ${DEFAULT-VALUE}.")
  private LinkRate rate = new LinkRate(20);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("carpool-demo");
    var pool = new LocalPool(folder.resolve("pool"));
    // As a hook, it also runs after Ctrl-C, which does not reach the pool's own processes.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(pool, folder)));
    new Demo(folder, pool, arguments -> carpool(pool, folder.resolve("printed"), arguments))
        .run(rows, rate);
    return ExitCode.OK;
  }

  private static String carpool(LocalPool pool, Path printed, String... arguments)
      throws IOException, InterruptedException {
    var builder = new ProcessBuilder(pool.link().entering(Child.carpool(List.of(arguments))));
    builder.environment().put(Variable.CARPOOL_DIR.name(), pool.dir().toString());
    // Its jobs use the pool's tables, whichever catalog this machine's Spark has.
    builder.environment().keySet().removeAll(List.of("SPARK_CONF_DIR", "SPARK_HOME"));
    if (Child.await(
            builder.redirectError(Redirect.INHERIT).redirectOutput(printed.toFile()).start())
        != ExitCode.OK) {
      throw new UserError("the demo stopped, because `carpool " + arguments[0] + "` failed.");
    }
    return Files.readString(printed);
  }

  private static void cleanUp(LocalPool pool, Path folder) {
    try {
      pool.stop();
      Folders.delete(folder);
    } catch (IOException | InterruptedException e) {
      System.err.println("carpool: could not clean up " + folder + ": " + e.getMessage());
    }
  }
}
