package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.common.Names;
import carpool.metadata.common.ZnodePaths;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;

/**
 * The end of each job's own log: what befell it, and what its code printed. It outlives drivers and
 * spans the runs under one name. Thread-safe.
 */
public final class JobLogs {
  static final int CHARS_KEPT = 1 << 17;

  /**
   * @param droppedChars how much came before {@code text}, and was given up
   */
  public record Log(long droppedChars, String text) {
    private static final Log EMPTY = new Log(0, "");

    /** Where the next line will begin, for a later call of {@link #from}. */
    public long end() {
      return droppedChars + text.length();
    }

    /** What is left of the log from that place on. */
    public String from(long place) {
      return text.substring((int) Math.min(text.length(), Math.max(0, place - droppedChars)));
    }

    private Log plus(String lines) {
      String all = text + lines;
      int excess = all.length() - CHARS_KEPT;
      if (excess <= 0) {
        return new Log(droppedChars, all);
      }
      int nextLine = all.indexOf('\n', excess) + 1;
      int cut = nextLine < all.length() ? nextLine : excess;
      return new Log(droppedChars + cut, all.substring(cut));
    }
  }

  private final Session session;
  private final Documents documents;

  JobLogs(Session session, Documents documents) {
    this.session = session;
    this.documents = documents;
  }

  /**
   * Adds lines, each stamped with the time. Blocks, and sends the whole log across the link, so
   * gather a few seconds' lines for one call.
   */
  public void append(String job, String lines) {
    String stamp = Instant.now().truncatedTo(ChronoUnit.SECONDS) + " ";
    String stamped = lines.lines().map(line -> stamp + line + "\n").collect(Collectors.joining());
    documents.transact(
        null,
        transaction -> {
          Document<Log> current = document(job);
          return transaction.put(current, current.optional().orElse(Log.EMPTY).plus(stamped));
        });
  }

  /** Linearizable. */
  public Log read(String job) {
    session.barrier();
    return document(job).optional().orElse(Log.EMPTY);
  }

  private Document<Log> document(String job) {
    return documents.read(ZnodePaths.of(ZnodePaths.LOGS, Names.job(job)), Log.class);
  }
}
