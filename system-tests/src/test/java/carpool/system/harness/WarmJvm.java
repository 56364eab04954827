package carpool.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A {@link CommandServer}, started as {@code ./carpool} starts the command line. */
final class WarmJvm implements AutoCloseable {
  /** The file in which a server that exits names what the last command left behind. */
  static final String LEFT = "left";

  /**
   * All that a command takes from its process.
   *
   * @param home the build's folder
   * @param link the process in whose namespaces the pool's link is
   */
  record Setting(Path home, Map<String, String> environment, Optional<ProcessHandle> link) {}

  private final Setting setting;
  private final FileTree folder = new FileTree(Files.createTempDirectory("carpool-warm"));
  private final Path out = folder.root().resolve("out");
  private final Path err = folder.root().resolve("err");
  private final Process process;
  private final SocketChannel server;

  WarmJvm(Setting setting) throws IOException {
    this.setting = setting;
    Path socket = folder.root().resolve("socket");
    var builder =
        new ProcessBuilder(commandLine(socket))
            .redirectOutput(Redirect.appendTo(out.toFile()))
            .redirectError(Redirect.appendTo(err.toFile()));
    builder.environment().putAll(setting.environment());
    try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(socket));
      process = builder.start();
      process.onExit().thenRun(() -> Unchecked.run(listener::close));
      server = listener.accept();
    } catch (ClosedChannelException e) {
      String said = Files.readString(err);
      folder.delete();
      throw new IOException("the warm JVM did not start: " + said, e);
    }
  }

  Setting setting() {
    return setting;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** If this throws, close the JVM: its command may still be running. */
  Outcome run(List<String> arguments) throws IOException, InterruptedException {
    var ended = new CompletableFuture<Void>().orTimeout(Outcome.HANG_MINUTES, TimeUnit.MINUTES);
    ended.exceptionally(
        hang -> {
          process.destroyForcibly();
          return null;
        });
    int status;
    try {
      status = ask(arguments);
    } finally {
      ended.complete(null);
    }
    List<String> command = new ArrayList<>(arguments);
    command.add(0, "carpool (in a warm JVM)");
    var outcome = new Outcome(command, status, take(out), take(err));
    assertThat(ended).as("%s hung, after:%n%s", command, outcome.err()).isCompleted();
    Path left = folder.root().resolve(LEFT);
    if (Files.exists(left)) {
      System.out.println(command + " ended its JVM, for it left " + Files.readString(left));
    }
    return outcome;
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
    Unchecked.run(server::close);
    folder.delete();
  }

  private int ask(List<String> arguments) throws IOException, InterruptedException {
    var request = new ByteArrayOutputStream();
    var words = new DataOutputStream(request);
    words.writeInt(arguments.size());
    for (String argument : arguments) {
      byte[] bytes = argument.getBytes(UTF_8);
      words.writeInt(bytes.length);
      words.write(bytes);
    }
    request.writeTo(Channels.newOutputStream(server));
    ByteBuffer status = ByteBuffer.allocate(1);
    return server.read(status) < 0 ? process.waitFor() : Byte.toUnsignedInt(status.get(0));
  }

  private static String take(Path file) throws IOException {
    String text = Files.readString(file);
    Files.write(file, new byte[0]);
    return text;
  }

  private List<String> commandLine(Path socket) {
    List<String> line = new ArrayList<>();
    setting
        .link()
        .map(link -> "--target=" + link.pid())
        .ifPresent(
            it -> line.addAll(List.of("nsenter", it, "--user", "--net", "--preserve-credentials")));
    Path home = setting.home();
    var ownClasses = CommandServer.class.getProtectionDomain().getCodeSource().getLocation();
    line.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-Xlog:disable",
            "-Xms32m",
            "-XX:MaxNewSize=32m",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "-Dcarpool.home=" + home,
            // In the link's user namespace every account is called root.
            "-Duser.name=" + System.getProperty("user.name")));
    if (Files.exists(home.resolve("cli.jsa"))) {
      line.add("-XX:SharedArchiveFile=" + home.resolve("cli.jsa"));
    }
    String classes = "%1$s/lib/node/*:%1$s/lib/chaos/*:%2$s";
    line.addAll(
        List.of(
            "-cp",
            classes.formatted(home, Path.of(Unchecked.call(ownClasses::toURI))),
            CommandServer.class.getName(),
            socket.toString()));
    return line;
  }
}
