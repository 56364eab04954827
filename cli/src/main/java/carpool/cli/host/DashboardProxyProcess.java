package carpool.cli.host;

import carpool.node.process.Jvm;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The way to the dashboard of a pool that has a link of its own, where no browser is. It is a
 * {@link DashboardProxy} on the host's network, which {@code down} ends with the rest.
 */
public final class DashboardProxyProcess {
  private final Path poolDir;
  private final ShapedLink link;
  private final ProcessGroup doorman;
  private final Path portFile;

  DashboardProxyProcess(Path poolDir, ShapedLink link) {
    this.poolDir = poolDir;
    this.link = link;
    doorman = new ProcessGroup(poolDir, "dashboard");
    portFile = ProcessGroup.runDir(poolDir).resolve("dashboard.port");
  }

  /** Does nothing if it is open or not needed, or if this process is itself on the pool's link. */
  public void open() throws IOException {
    if (!link.isElsewhere() || doorman.id().isPresent()) {
      return;
    }
    // The same port as last time, if it is free, so that bookmarks and Prometheus find it again.
    List<String> arguments = List.of(poolDir.toString(), lastPort().orElse("0"));
    var command =
        new ProcessBuilder(Jvm.installed().small(DashboardProxy.class.getName(), arguments));
    Process process = doorman.start(command.redirectError(ProcessBuilder.Redirect.DISCARD));
    try (BufferedReader output = process.inputReader()) {
      String port = output.readLine();
      if (port == null) {
        throw new IOException("cannot open a port for the dashboard on this host's network");
      }
      Files.writeString(portFile, port);
    }
  }

  /** Empty unless it is open. */
  Optional<URI> address() throws IOException {
    return lastPort()
        .filter(port -> doorman.id().isPresent())
        .map(port -> URI.create("http://127.0.0.1:" + port + "/"));
  }

  private Optional<String> lastPort() throws IOException {
    return Files.exists(portFile)
        ? Optional.of(Files.readString(portFile)).filter(port -> port.matches("\\d{1,5}"))
        : Optional.empty();
  }
}
