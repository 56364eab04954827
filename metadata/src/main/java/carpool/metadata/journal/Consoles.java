package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.common.Names;
import carpool.metadata.common.ZnodePaths;
import java.util.Arrays;
import java.util.Optional;

/**
 * The latest output of the programs whose client shows it as it comes. Unlike a job's log, it keeps
 * the two streams apart and their bytes as they were. Thread-safe.
 */
public final class Consoles {
  /** The last bytes of a stream, and how many came before them. */
  public record Tail(long start, byte[] bytes) {
    public static final Tail EMPTY = new Tail(0, new byte[0]);

    /** Each update sends them all across the link. */
    private static final int MAX_BYTES = 32 << 10;

    public long end() {
      return start + bytes.length;
    }

    public Tail plus(byte[] more) {
      int added = Math.min(more.length, MAX_BYTES);
      int kept = Math.min(bytes.length, MAX_BYTES - added);
      byte[] last = Arrays.copyOfRange(bytes, bytes.length - kept, bytes.length + added);
      System.arraycopy(more, more.length - added, last, kept, added);
      return new Tail(end() + more.length - last.length, last);
    }
  }

  /**
   * @param night the one that began the run
   * @param out the standard output. It ends before the first password, for the journal holds none.
   * @param err the standard error, with passwords redacted
   * @param status the exit status, or 0 until the program has failed
   */
  public record Console(String night, String tryId, Tail out, Tail err, int status) {}

  private final Session session;
  private final Documents documents;

  Consoles(Session session, Documents documents) {
    this.session = session;
    this.documents = documents;
  }

  public void put(String job, Console console) {
    documents.transact(null, transaction -> transaction.put(document(job), console));
  }

  /** Linearizable. */
  public Optional<Console> read(String job) {
    session.barrier();
    return document(job).optional();
  }

  private Document<Console> document(String job) {
    String path = ZnodePaths.of(ZnodePaths.LOGS, Names.job(job) + "#console");
    return documents.read(path, Console.class);
  }
}
