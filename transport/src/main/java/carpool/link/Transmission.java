package carpool.link;

import java.io.IOException;
import java.util.List;

/** A run of frames for the same receivers. Frames are made only when the link has room for them. */
public interface Transmission {
  List<Integer> receivers();

  /** Lower goes first. Equals go in the order they were queued. */
  int priority();

  int frameCount();

  /**
   * Makes a payload, not empty and of at most {@link Frames#maxPayloadBytes}, which must not change
   * afterwards. Called from one thread, at most once for each index, in order. A failure ends the
   * transmission.
   */
  byte[] frame(int index) throws IOException;
}
