package carpool.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import carpool.cli.host.SocketRelay;
import carpool.node.process.Jvm;
import carpool.node.process.ParentCommand;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a command from changing anything by mistake. In Linux namespaces of its own, it gets a
 * private copy of each file that it changes, and no network. Listeners in there stand in for the
 * pool's servers, and this process relays their connections through a Unix socket.
 */
public final class Confinement implements Closeable {
  private static final String SOCKET = "relay";
  private static final String SERVERS = "servers";
  private static final String ENTERED = "entered";

  private final List<InetSocketAddress> servers;
  private final Path outputFolder;
  private Path temp;
  private ServerSocketChannel relay;

  /**
   * @param servers all that the command may connect to
   * @param outputFolder where its changes are real
   */
  public Confinement(List<InetSocketAddress> servers, Path outputFolder) {
    this.servers = servers.stream().filter(server -> !server.isUnresolved()).distinct().toList();
    this.outputFolder = outputFolder;
  }

  /**
   * A command line that runs {@code command} confined. Call it once.
   *
   * @param temp the command's private folder, where its changes are real too
   */
  List<String> around(List<String> command, Path temp) throws IOException {
    this.temp = temp.toRealPath();
    relay = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    relay.bind(UnixDomainSocketAddress.of(temp.resolve(SOCKET)));
    SocketRelay.serve(relay, inside -> SocketChannel.open(servers.get(readIndex(inside))));
    Files.write(
        temp.resolve(SERVERS), servers.stream().map(it -> ipOf(it) + " " + it.getPort()).toList());

    List<String> line = new ArrayList<>(List.of("/bin/sh", "-c", "exec \"$@\"", "sh"));
    line.addAll(List.of("unshare", "--map-root-user", "--mount", "--net"));
    line.addAll(List.of("/bin/sh", "-c", script(), "confine"));
    line.add(Files.createDirectory(this.temp.resolve("confined")).toString());
    line.add(servers.stream().map(Confinement::ipOf).distinct().collect(joining(" ")));
    line.add(Files.writeString(temp.resolve("hosts"), hosts()).toString());
    line.addAll(List.of(this.temp.toString(), outputFolder.toRealPath().toString(), "--"));
    List<String> inside =
        Jvm.installed().small(Confinement.class.getName(), List.of(this.temp.toString()));
    line.addAll(ParentCommand.tiedToThisProcess(inside));
    line.addAll(command);
    return line;
  }

  /** Once the command line has ended: false if this machine could not confine it, so none ran. */
  public boolean wasEntered() {
    return Files.exists(temp.resolve(ENTERED));
  }

  @Override
  public void close() throws IOException {
    if (relay != null) {
      relay.close();
    }
  }

  /** {@code TEMP COMMAND...}, within the namespaces. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    ParentCommand.whenGone(() -> System.exit(1));
    Path temp = Path.of(arguments[0]);
    List<String> servers = Files.readAllLines(temp.resolve(SERVERS));
    for (int i = 0; i < servers.size(); i++) {
      int index = i;
      String[] words = servers.get(i).split(" ");
      var address = new InetSocketAddress(words[0], Integer.parseInt(words[1]));
      SocketRelay.serve(
          ServerSocketChannel.open().bind(address),
          client -> {
            var outside = SocketChannel.open(UnixDomainSocketAddress.of(temp.resolve(SOCKET)));
            outside.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, index));
            return outside;
          });
    }
    Files.createFile(temp.resolve(ENTERED));
    System.exit(Child.run(List.of(arguments).subList(1, arguments.length)));
  }

  private static int readIndex(SocketChannel inside) throws IOException {
    ByteBuffer index = ByteBuffer.allocate(Integer.BYTES);
    while (index.hasRemaining()) {
      if (inside.read(index) < 0) {
        throw new IOException("the connection ended before it named a server");
      }
    }
    return index.getInt(0);
  }

  /** No name server can be reached in there. */
  private String hosts() throws IOException {
    Path own = Path.of("/etc/hosts");
    String named =
        servers.stream()
            .map(server -> ipOf(server) + " " + server.getHostString() + "\n")
            .distinct()
            .collect(joining());
    return (Files.exists(own) ? new String(Files.readAllBytes(own), UTF_8) : "") + "\n" + named;
  }

  private static String ipOf(InetSocketAddress server) {
    return server.getAddress().getHostAddress();
  }

  private static String script() throws IOException {
    try (InputStream in = SocketRelay.class.getResourceAsStream("confine.sh")) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
