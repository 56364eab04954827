package carpool.metadata.jobs;

import carpool.link.MalformedException;
import carpool.metadata.common.ZnodePaths;
import java.util.Base64;
import java.util.BitSet;

/**
 * All that a node's store must know of a job that has no blob on it. It is spelled out in the name
 * of a ZooKeeper node, so that one short list stands in for the records of all jobs.
 *
 * @param finished or a server, which never has files to commit
 * @param holders of the job's output and of the files that it brought
 */
public record JobTag(String job, boolean finished, BitSet holders) {
  /** One of the few signs that a path does not escape. */
  private static final String SEPARATOR = "*";

  static JobTag of(JobRecord record, Output outputOrNull) {
    BitSet holders = new BitSet();
    record.job().blobs().forEach(file -> file.holders().forEach(holders::set));
    if (outputOrNull != null) {
      outputOrNull.files().forEach(file -> file.holders().forEach(holders::set));
    }
    boolean finished = record.runState().finished() || ApplicationSpec.isServer(record.job());
    return new JobTag(record.job().name(), finished, holders);
  }

  /**
   * @throws MalformedException if that is not the path of a tag
   */
  public static JobTag parse(String path) {
    if (path.equals(ZnodePaths.NOTICE_TAG)) {
      return new JobTag("", true, new BitSet()); // It names no job, and holds nothing up.
    }
    try {
      String[] fields = ZnodePaths.nameOf(path).split("\\" + SEPARATOR, 3);
      BitSet holders = BitSet.valueOf(Base64.getUrlDecoder().decode(fields[1]));
      return new JobTag(fields[2], fields[0].equals("1"), holders);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new MalformedException(path + " is not a job's tag", e);
    }
  }

  String path() {
    String bitmap = Base64.getUrlEncoder().withoutPadding().encodeToString(holders.toByteArray());
    return ZnodePaths.of(
        ZnodePaths.TAGS, String.join(SEPARATOR, finished ? "1" : "0", bitmap, job));
  }
}
