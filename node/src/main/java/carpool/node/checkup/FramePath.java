package carpool.node.checkup;

import carpool.link.udp.MulticastProbe;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which frames get from one node to another.
 *
 * @param unicastBytes the largest packet that arrived, of the usual sizes; 0 if none did
 * @param multicastBytes the same, for packets sent to the other's group
 */
public record FramePath(int unicastBytes, int multicastBytes) {
  /** Ethernet's, what common tunnels leave of it, and the least that IP allows. */
  private static final List<Integer> USUAL_MTUS = List.of(1500, 1400, 576);

  static FramePath probe(MulticastProbe probe, int peer, int mtu, boolean tryMulticast)
      throws IOException, InterruptedException {
    List<Integer> sizes =
        Stream.concat(Stream.of(mtu), USUAL_MTUS.stream().filter(size -> size < mtu)).toList();
    int unicastBytes = largest(probe, peer, sizes, false);
    List<Integer> passable = sizes.stream().filter(size -> size <= unicastBytes).toList();
    return new FramePath(unicastBytes, tryMulticast ? largest(probe, peer, passable, true) : 0);
  }

  private static int largest(MulticastProbe probe, int peer, List<Integer> sizes, boolean multicast)
      throws IOException, InterruptedException {
    for (int size : sizes) {
      if (probe.isAnswered(List.of(peer), multicast, size)) {
        return size;
      }
    }
    return 0;
  }
}
