package carpool.node.daemon;

/** A node's part in its pod's election. No method blocks. */
public interface Election {
  /** The {@link #term} of a node that does not lead. */
  long NONE = 0;

  /** A crew's: it has no rival. */
  Election UNOPPOSED =
      new Election() {
        @Override
        public void stand() {}

        @Override
        public long term() {
          return 1;
        }

        @Override
        public void resign() {}
      };

  void stand();

  /** A new number each time that the node begins to lead, so that a brief defeat still shows. */
  long term();

  void resign();
}
