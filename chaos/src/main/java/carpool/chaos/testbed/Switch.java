package carpool.chaos.testbed;

import carpool.cli.host.LinkRate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A bridge, with a network namespace behind each port. On loopback a node's unbound sockets look
 * like anyone's, and a multicast cannot be kept from one receiver; a port catches everything.
 */
public final class Switch {
  /** Set aside for benchmarks by RFC 2544. */
  private static final String NETWORK = "198.18.0.";

  static final int MAX_PORTS = 253;
  private static final Pattern PACKETS = Pattern.compile("counter packets (\\d+)");
  private static final Pattern OVERLIMITS = Pattern.compile("overlimits (\\d+)");

  private static final Pattern SENT_BYTES = Pattern.compile("Sent (\\d+) bytes");

  private final Path folder;
  private final LinkRate rate;

  /** This process becomes a machine on the bridge itself, which no fault touches. */
  Switch(Path folder, LinkRate rate) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    this.rate = rate;
    Shell.run(
        """
        ip link set lo up
        ip link add hub up type bridge mcast_snooping 0
        ip address add "$1/24" dev hub
        nft list ruleset""",
        address(MAX_PORTS));
  }

  public static String address(int port) {
    return NETWORK + (port + 1);
  }

  /** Gives this process's own machine a port's address too. */
  void adopt(int port) throws IOException, InterruptedException {
    Shell.run("ip address add \"$1/24\" dev hub", address(port));
  }

  void plug(int port) throws IOException, InterruptedException {
    Shell.run(
        """
        touch "$1"
        unshare --net="$1" true
        ip link add "$2" mtu 9000 master hub up type veth peer name eth0 mtu 9000 netns "$1"
        nsenter --net="$1" sh -ec "ip link set lo up; ip link set eth0 up
          ip address add $3/24 dev eth0; ip route add 224.0.0.0/4 dev eth0"
        """,
        namespace(port),
        device(port),
        address(port));
    shape(port);
  }

  /** What to put before a command, for it to run behind the port. */
  List<String> behind(int port) {
    return List.of("nsenter", "--net=" + namespace(port));
  }

  /** Silently drops these shares of the packets that come from the port, and that go to it. */
  public void drop(int port, int fromPercent, int toPercent)
      throws IOException, InterruptedException {
    filter(port, rule("iifname", port, fromPercent) + rule("oifname", port, toPercent));
  }

  /** Silently drops the packets from and to the port that have more bytes than this. */
  public void dropLargerThan(int port, int maxBytes) throws IOException, InterruptedException {
    filter(
        port,
        """
        iifname %1$s meta length > %2$d counter drop
        oifname %1$s meta length > %2$d counter drop
        """
            .formatted(device(port), maxBytes));
  }

  /**
   * Silently drops all between the port and those others, except on the TCP ports that are spared.
   */
  public void separate(int port, List<Integer> others, Set<Integer> sparedTcpPorts)
      throws IOException, InterruptedException {
    String spared =
        sparedTcpPorts.stream()
            .map("tcp dport %1$d accept; tcp sport %1$d accept;"::formatted)
            .collect(Collectors.joining(" "));
    String peers = others.stream().map(Switch::device).collect(Collectors.joining(", "));
    filter(
        port,
        """
        %s
        iifname %2$s oifname { %3$s } counter drop
        oifname %2$s iifname { %3$s } counter drop
        """
            .formatted(spared, device(port), peers));
  }

  /** Limits what the port sends, and what it receives, to the rate. */
  public void throttle(int port, LinkRate slow) throws IOException, InterruptedException {
    Shell.run(
        """
        tc qdisc replace dev "$2" root handle 2: tbf rate "$3" burst 10k latency 200ms
        nsenter --net="$1" tc qdisc replace dev eth0 root tbf rate "$3" burst 10k latency 200ms""",
        namespace(port),
        device(port),
        slow);
  }

  public long bytesSentWhileThrottled(int port) throws IOException, InterruptedException {
    return sum(
        SENT_BYTES, Shell.run("nsenter --net=\"$1\" tc -s qdisc show dev eth0", namespace(port)));
  }

  /** Ends a {@link #throttle}, and returns how often it held a packet back. */
  public long unthrottle(int port) throws IOException, InterruptedException {
    String statistics =
        Shell.run(
            """
            tc -s qdisc show dev "$2"
            tc qdisc del dev "$2" root
            nsenter --net="$1" sh -ec "tc -s qdisc show dev eth0; tc qdisc del dev eth0 root"
            """,
            namespace(port),
            device(port));
    shape(port);
    return sum(OVERLIMITS, statistics);
  }

  /** Stops dropping the port's packets, and returns how many were dropped. */
  public long mend(int port) throws IOException, InterruptedException {
    String rules = Shell.run("nft list table bridge $1; nft delete table bridge $1", device(port));
    return sum(PACKETS, rules);
  }

  private void shape(int port) throws IOException, InterruptedException {
    if (rate.mbit() > 0) {
      Shell.run("tc qdisc add dev $1 root tbf rate $2 burst 256k latency 50ms", device(port), rate);
    }
  }

  private static void filter(int port, String rules) throws IOException, InterruptedException {
    String table = "table bridge %s { chain faults { type filter hook forward priority 0; %s }; }";
    Shell.run("nft \"$1\"", table.formatted(device(port), rules));
  }

  private static long sum(Pattern count, String text) {
    return count.matcher(text).results().mapToLong(found -> Long.parseLong(found.group(1))).sum();
  }

  private static String rule(String way, int port, int percent) {
    return percent == 0
        ? ""
        : "%s %s numgen random mod 100 <= %d counter drop;"
            .formatted(way, device(port), percent - 1);
  }

  private Path namespace(int port) {
    return folder.resolve(device(port));
  }

  private static String device(int port) {
    return "port" + port;
  }
}
