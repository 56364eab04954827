package carpool.system.stranger;

import carpool.system.harness.Outcome;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A socket on which one of a pool's processes listens, as the kernel lists it.
 *
 * @param family as {@code ss} names it, such as tcp, udp or u_str
 * @param local an address and a port, or a path
 * @param process the main class of a JVM, or else the program's name
 */
public record ListeningSocket(String family, String local, long pid, String process) {
  private static final Pattern PID = Pattern.compile("pid=(\\d+),");

  /**
   * Of every family, for all processes that have, or whose ancestors have, this pool's variable.
   */
  static List<ListeningSocket> ofPool(Path poolDir) {
    List<ListeningSocket> found = new ArrayList<>();
    for (String line : Outcome.ofShell("ss -Hlnp").succeeds().out().lines().toList()) {
      String[] columns = line.split(" +");
      Matcher owner = PID.matcher(line);
      // Netlink leads only to the kernel, and a socket without a name cannot be reached.
      if (owner.find() && !columns[0].equals("nl") && !columns[4].equals("*")) {
        long pid = Long.parseLong(owner.group(1));
        // It is empty if the process has ended since.
        List<String> command = words(pid, "cmdline");
        if (!command.isEmpty() && belongsTo(pid, "CARPOOL_DIR=" + poolDir)) {
          found.add(new ListeningSocket(columns[0], columns[4], pid, nameOf(command)));
        }
      }
    }
    return found;
  }

  /** For TCP and UDP. A socket on all addresses is reached at the loopback address. */
  public InetSocketAddress address() {
    int colon = local.lastIndexOf(':');
    String host = isOnAllAddresses() ? "127.0.0.1" : local.substring(0, colon);
    return new InetSocketAddress(
        host.replaceAll("%\\w+", ""), Integer.parseInt(local.substring(colon + 1)));
  }

  boolean isOnAllAddresses() {
    return local.matches("(\\*|0\\.0\\.0\\.0|\\[::\\])(%\\w+)?:\\d+");
  }

  public List<String> commandLine() {
    return words(pid, "cmdline");
  }

  /** Whether a child of its process was given this variable. */
  boolean isKnownToChildAs(String variable) {
    return ProcessHandle.of(pid).stream()
        .flatMap(ProcessHandle::children)
        .anyMatch(child -> words(child.pid(), "environ").contains(variable));
  }

  private static boolean belongsTo(long pid, String variable) {
    return words(pid, "environ").contains(variable)
        || ProcessHandle.of(pid)
            .flatMap(ProcessHandle::parent)
            .filter(parent -> belongsTo(parent.pid(), variable))
            .isPresent();
  }

  private static String nameOf(List<String> command) {
    return command.stream()
        .filter(
            word -> word.matches("(-Dcarpool.main=)?carpool(\\.\\w+)*\\.[A-Z]\\w+|.*python[\\d.]*"))
        .map(word -> word.contains("/") ? "python" : word.substring(word.lastIndexOf('.') + 1))
        .findFirst()
        .orElse("unknown");
  }

  /** Empty if the process has ended, or is another user's. */
  private static List<String> words(long pid, String file) {
    try {
      byte[] bytes = Files.readAllBytes(Path.of("/proc", "" + pid, file));
      String text = new String(bytes, StandardCharsets.ISO_8859_1);
      return text.isEmpty() ? List.of() : List.of(text.split("\0"));
    } catch (IOException e) {
      return List.of();
    }
  }
}
