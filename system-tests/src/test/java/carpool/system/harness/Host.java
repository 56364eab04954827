package carpool.system.harness;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The machine and the checkout that the tests run on. */
public final class Host {
  public static final Path ROOT = Path.of(System.getProperty("carpool.root")).normalize();

  /** Whether it has room for the standard pod of 15 nodes. */
  public static final boolean IS_BIG = Runtime.getRuntime().availableProcessors() >= 16;

  /** Whether the kernel can shape and meter a link for us. */
  public static final boolean SHAPES_LINKS =
      canInNamespace("ip link add link0 type ifb && tc qdisc add dev lo ingress");

  /** Whether the kernel can give each node a port of a bridge, and filter it. */
  public static final boolean SWITCHES_NETWORKS =
      canInNamespace(
          "ip link add hub type bridge && ip link add type veth && nft add table bridge t");

  /** Whether a process can be given a wrong clock. */
  public static final boolean FAKES_TIME = Outcome.ofShell("command -v faketime").status() == 0;

  private Host() {}

  /**
   * Prints how a test differs here, unless the host {@link #IS_BIG}. Every test that reads that
   * flag calls this. {@code tools/test} repeats the line beside the class's result.
   */
  public static void reportIfSmall(String difference) {
    if (!IS_BIG) {
      System.out.println("SMALL HOST: with under 16 cores, " + difference + ".");
    }
  }

  private static boolean canInNamespace(String script) {
    String shell = "PATH=$PATH:/usr/sbin:/sbin unshare --map-root-user --net sh -c \"$0\"";
    return Outcome.of(List.of("sh", "-c", shell, script), Map.of()).status() == 0;
  }
}
