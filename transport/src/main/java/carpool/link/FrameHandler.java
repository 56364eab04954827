package carpool.link;

/** Takes delivery of {@link Frames}. */
public interface FrameHandler {
  /**
   * Called from one thread for each authenticated frame that names this node. The handler owns the
   * array. The same payload may arrive more than once.
   */
  void onFrame(byte[] payload);
}
