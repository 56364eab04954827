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
      Outcome.of(
                  List.of(
                      "sh",
                      "-c",
                      "PATH=$PATH:/usr/sbin:/sbin unshare --map-root-user --net sh -c"
                          + " 'ip link add link0 type ifb && tc qdisc add dev lo ingress'"),
                  Map.of())
              .status()
          == 0;

  private Host() {}
}
