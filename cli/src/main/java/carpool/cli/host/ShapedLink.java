package carpool.cli.host;

import carpool.metadata.common.UserError;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A pool's own network: a namespace in which all traffic shares one link that the kernel shapes and
 * meters. It needs no root. An idle process keeps it open, and its rate outlasts {@code down}.
 */
public final class ShapedLink {
  /** In the environment of the idle process, which otherwise looks like anybody's. */
  static final String ANCHOR_MARK = "ANCHOR_OF=carpool-link";

  private static final Pattern SENT_BYTES = Pattern.compile("Sent (\\d+) bytes");

  private final ProcessGroup anchor;
  private final Path rateFile;

  ShapedLink(Path poolDir, RunningDaemons running) {
    rateFile = poolDir.resolve("link");
    anchor =
        new ProcessGroup(
            poolDir, "link", () -> wasEverOpen() ? running.anchor() : Optional.empty());
  }

  private boolean wasEverOpen() {
    return Files.exists(rateFile);
  }

  /** The rate that the link last had, if the pool has ever had one. */
  public Optional<LinkRate> rate() throws IOException {
    return Files.exists(rateFile)
        ? Optional.of(LinkRate.parse(Files.readString(rateFile)))
        : Optional.empty();
  }

  public boolean isOpen() {
    return anchor.id().isPresent();
  }

  /** Makes the namespace, which must not be open. */
  public void open(LinkRate rate) throws IOException {
    var command =
        List.of(
            "env",
            ANCHOR_MARK,
            "unshare",
            "--map-root-user",
            "--net",
            "sh",
            "-c",
            script(),
            "link",
            "" + rate.mbit());
    String said = output(anchor.start(new ProcessBuilder(command).redirectErrorStream(true)));
    if (!said.endsWith("ready")) {
      throw new UserError(
          "a link cannot be shaped here (%s). That takes iproute2, user namespaces and the kernel's ifb and tbf. Leave out --link to use the host's network."
              .formatted(said.replace('\n', ' ')));
    }
    Files.writeString(rateFile, rate + "\n");
  }

  public void forgetRate() throws IOException {
    Files.deleteIfExists(rateFile);
  }

  /** Whether the link is open, and this process is not on it. */
  public boolean isElsewhere() throws IOException {
    Optional<Long> pid = anchor.id();
    return pid.isPresent() && !namespace("self").equals(namespace(pid.get().toString()));
  }

  /** The command, changed to run on the link, which must be open. */
  public List<String> entering(List<String> command) throws IOException {
    if (!isElsewhere()) {
      return command;
    }
    String target = "--target=" + anchor.id().orElseThrow();
    var enter = Stream.of("nsenter", target, "--user", "--net", "--preserve-credentials");
    return Stream.concat(enter, command.stream()).toList();
  }

  /** The kernel's count of the bytes that have crossed the link since it was opened. */
  public Optional<Long> bytes() throws IOException {
    if (!isOpen()) {
      return Optional.empty();
    }
    var tc = List.of("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin tc -s qdisc show dev link0");
    Matcher sent = SENT_BYTES.matcher(output(new ProcessBuilder(entering(tc)).start()));
    return sent.find() ? Optional.of(Long.parseLong(sent.group(1))) : Optional.empty();
  }

  private static Path namespace(String process) throws IOException {
    return Files.readSymbolicLink(Path.of("/proc", process, "ns", "net"));
  }

  private static String script() throws IOException {
    return text(ShapedLink.class.getResourceAsStream("link.sh"));
  }

  private static String output(Process process) throws IOException {
    return text(process.getInputStream());
  }

  private static String text(InputStream in) throws IOException {
    try (in) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }
}
