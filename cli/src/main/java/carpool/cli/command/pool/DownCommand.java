package carpool.cli.command.pool;

import carpool.cli.command.RootCommand;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "down",
    description = "Stop every process of the pool on this host, and keep its data.",
    footerHeading = "%nExample:%n",
    footer = {"  carpool down --dir /tmp/pool"})
public final class DownCommand implements Callable<Integer> {
  @ParentCommand private RootCommand main;

  @Override
  public Integer call() throws IOException, InterruptedException {
    main.pool().stop();
    return ExitCode.OK;
  }
}
