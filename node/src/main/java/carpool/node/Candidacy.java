package carpool.node;

/** A node's part in its pod's election. No method blocks. */
interface Candidacy {
  /** The {@link #term} of a node that does not lead. */
  long NONE = 0;

  /** A crew's: it has no rival. */
  Candidacy UNOPPOSED =
      new Candidacy() {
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
