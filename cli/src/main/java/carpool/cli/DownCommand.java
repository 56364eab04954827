package carpool.cli;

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
final class DownCommand implements Callable<Integer> {
  @ParentCommand private Main main;

  @Override
  public Integer call() throws IOException, InterruptedException {
    main.pool().stop();
    return ExitCode.OK;
  }
}
