package carpool.pool;

import carpool.link.Digest;
import java.util.List;

/**
 * A complete job that runs again because its output is out of reach. That output was confirmed and
 * may have been read, so it stands unless the run gives the same bytes. A later night that takes
 * the job over wants an output of its own, and ends this.
 */
public final class Remake {
  private Remake() {}

  static JobRecord begin(JobRecord complete) {
    return complete
        .withState(JobRecord.State.QUEUED)
        .withNotes(List.of(noteOf(complete)))
        .withFigures(complete.figures().wasted())
        .withPosting(complete.posting().recalled());
  }

  public static boolean isUnderWay(JobRecord record) {
    return record.notes().contains(noteOf(record));
  }

  /** Whether one is under way and has given other bytes, as a script's random numbers would. */
  public static boolean differs(JobRecord record, Output fresh) {
    return isUnderWay(record) && !digestsOf(record.output()).equals(digestsOf(fresh));
  }

  private static String noteOf(JobRecord record) {
    return "its output is being made again, for night " + record.night();
  }

  private static List<Digest> digestsOf(Output output) {
    return output.files().stream().map(StoredFile::digest).toList();
  }
}
