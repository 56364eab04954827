package carpool.link.udp;

import java.util.List;

/** A payload on its way, and how often it has been sent. */
record Frame(Progress progress, List<Integer> receivers, byte[] payload, int attempts, Kind kind) {
  enum Kind {
    MULTICAST,

    /** The only copy of a frame, or the first of several, sent to one node's own address. */
    UNICAST,

    /** A further copy for one node, which multicast would have made unnecessary. */
    EXTRA_COPY
  }

  Frame(Progress progress, List<Integer> receivers, byte[] payload) {
    this(progress, receivers, payload, 0, Kind.MULTICAST);
  }

  boolean isMulticast() {
    return kind == Kind.MULTICAST;
  }

  Frame afterAttempt() {
    return new Frame(progress, receivers, payload, attempts + 1, kind);
  }

  /** A probe that goes this frame's way, and is charged as it is. */
  Frame emptied() {
    return new Frame(progress, receivers, new byte[0], 0, kind);
  }

  /** A copy that has not been sent yet. Its transmission now waits for this copy too. */
  Frame copyFor(List<Integer> someReceivers, Kind copyKind) {
    progress.hold();
    return new Frame(progress, someReceivers, payload, 0, copyKind);
  }

  /** Meters bytes that this frame caused: its own, or those of an ack or a probe. */
  void charge(int wireBytes) {
    progress.meter.add(wireBytes);
    if (kind == Kind.EXTRA_COPY) {
      progress.meter.countAsExtraCopy(wireBytes);
    }
  }
}
