package carpool.metadata.jobs;

/**
 * How far an SQL script has come, so that a later try can go on from there. The script's process
 * writes it, and decides whether going on is safe. See journal/resuming-scripts.md.
 *
 * @param confirmed how many statements have finished
 * @param digest of those statements, the metastore's address and the outputs that the job needs
 * @param digestWithNext the same with the next statement
 * @param laterWrites how many writes may have changed the lake since
 * @param memos what a later try needs in order to rebuild the session and the printed rows. Only
 *     the script's process can read it.
 * @param obstacle why no later try can go on from here, or null
 * @param repeats how often the user has had the next statement repeated
 */
public record ScriptProgress(
    int confirmed,
    String digest,
    String digestWithNext,
    int laterWrites,
    String memos,
    String obstacle,
    int repeats) {

  /** For a statement that has just been confirmed. */
  public ScriptProgress(
      int confirmed,
      String digest,
      String digestWithNext,
      int laterWrites,
      String memos,
      String obstacle) {
    this(confirmed, digest, digestWithNext, laterWrites, memos, obstacle, 0);
  }

  public ScriptProgress plusWrites(int count) {
    return new ScriptProgress(
        confirmed, digest, digestWithNext, laterWrites + count, memos, obstacle, repeats);
  }

  public ScriptProgress withMemos(String others) {
    return new ScriptProgress(
        confirmed, digest, digestWithNext, laterWrites, others, obstacle, repeats);
  }

  public ScriptProgress withObstacle(String reason) {
    return new ScriptProgress(
        confirmed, digest, digestWithNext, laterWrites, memos, reason, repeats);
  }

  /** Whether that statement had begun to write, and did not finish. */
  public boolean wasInterruptedAt(int statement) {
    return laterWrites > 0 && statement == confirmed + 1;
  }

  public boolean isOutdated(Verdict verdict) {
    return !verdict.done() && verdict.ordinal() <= repeats;
  }

  /** The verdict that has the interrupted statement repeated now. */
  public Verdict nextRedo() {
    return new Verdict(confirmed + 1, false, repeats + 1);
  }

  public ScriptProgress after(Verdict verdict) {
    return verdict.done()
        ? new ScriptProgress(confirmed + 1, digestWithNext, "", 0, memos, obstacle)
        : new ScriptProgress(confirmed, digest, digestWithNext, 0, memos, obstacle, repeats + 1);
  }
}
