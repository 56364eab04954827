package carpool.metadata.metrics;

/**
 * What a shuffle cost only because its frames went by unicast, with a copy for each receiver.
 * Subtracting it counts each frame once, as multicast would have sent it.
 *
 * @param shuffleBytes the part of the measured bytes that went to copies after a frame's first
 * @param computedBytes the same part of the computed load
 */
public record UnicastCopies(long shuffleBytes, long computedBytes) {
  public static final UnicastCopies NONE = new UnicastCopies(0, 0);

  /** Whether multicast stopped during a stage whose load was computed for a network that has it. */
  public boolean wereUnplanned() {
    return shuffleBytes > 0 && computedBytes == 0;
  }

  public UnicastCopies plus(UnicastCopies other) {
    return new UnicastCopies(
        shuffleBytes + other.shuffleBytes, computedBytes + other.computedBytes);
  }
}
