package carpool.node.program;

import carpool.link.MalformedException;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.FencingToken;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * What a driver asks of a {@link ProgramSupervisor}. Every call may be repeated. Answers are JSON,
 * except that of {@link Read}.
 *
 * @param epoch of the driver. A daemon obeys only the latest that it has heard of.
 * @param process an id that the driver has chosen in {@link Start}
 */
public record ProgramCall(long epoch, String process, Order order) {
  public static final int SERVICE = 16;

  /** The codes of refusals. */
  public static final int DEPOSED = 101;

  public static final int UNKNOWN_PROCESS = 102;
  public static final int NODE_FAULT = 103;

  /** A driver's heap may be as small as 1 GB, and it holds a few copies of a message. */
  public static final int MAX_MESSAGE_BYTES = 96 << 20;

  /** A message travels and is kept in slices of at most this size. */
  public static final int SLICE_BYTES = 1 << 20;

  /** The key under which the reply to a request is written. */
  public static final String REPLY = "";

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @Type(Start.class),
    @Type(IsFresh.class),
    @Type(Assign.class),
    @Type(Find.class),
    @Type(Poll.class),
    @Type(ListRecords.class),
    @Type(Read.class),
    @Type(Write.class),
    @Type(Commit.class),
    @Type(MarkBegun.class),
    @Type(Release.class),
    @Type(Kill.class),
    @Type(Close.class)
  })
  public sealed interface Order {}

  /**
   * @param spare whether it has no program yet, and should prepare itself meanwhile
   */
  public record Start(Shape shape, boolean spare) implements Order {}

  /** Answers whether the process is as a new one would be. */
  public record IsFresh() implements Order {}

  /** From now on the process outlives the driver, for as long as that try may write. */
  public record Assign(FencingToken token) implements Order {}

  /** Answers with a {@link Found}. Any driver may ask, and names no process. */
  public record Find(String job) implements Order {}

  /**
   * Answers with {@link News} as soon as there is any, or after a few seconds.
   *
   * @param after the sequence number of the last request that the driver has seen
   * @param errorsRead how many characters of the standard error it has seen
   * @param errorsLogged how many of those are in the job's log
   */
  public record Poll(long after, long errorsRead, long errorsLogged) implements Order {}

  /** Answers with the next few records as {@link Listed}s, oldest first. */
  public record ListRecords(long after) implements Order {}

  /** Answers with one slice of a request or a record. */
  public record Read(long sequence, int slice) implements Order {}

  /** Its payload is one slice of a reply or a record, which has no effect before {@link Commit}. */
  public record Write(long request, String key, int slice) implements Order {}

  /**
   * In one step, passes the reply to the program and keeps the records that were written for the
   * request. A record replaces any with its key.
   *
   * @param request its number, or a negative one for records that belong to no request
   * @param tryId the records count only while the process is assigned to this try
   * @param keepAs null, or the key under which the request itself becomes a record
   * @param dropped the keys of the records to delete
   */
  public record Commit(long request, String tryId, String keepAs, List<String> dropped)
      implements Order {}

  /** Tells later drivers that the request may have had side effects. */
  public record MarkBegun(long request) implements Order {}

  /** Its try is over, and its records are deleted. The process may be assigned another. */
  public record Release() implements Order {}

  public record Kill() implements Order {}

  /** Answers once the process cannot be running any more, and forgets it. */
  public record Close() implements Order {}

  /**
   * All that is fixed when the JVM starts.
   *
   * @param folder its working folder, if its machine has that
   * @param variables besides the pool's. Only a jar has them here: a script's Python starts later.
   * @param missesInput whether reading its standard input must fail, and not find it empty
   */
  public record Shape(
      long heapBytes, String folder, Map<String, String> variables, boolean missesInput) {
    public Shape(long heapBytes, String folder, Map<String, String> variables) {
      this(heapBytes, folder, variables, false);
    }
  }

  /**
   * @param processes by try, those that are assigned to the job
   */
  public record Found(Map<String, String> processes) {}

  /**
   * @param request its number, or 0 for a record
   * @param begun see {@link MarkBegun}
   */
  public record Listed(long sequence, long request, int slices, boolean begun) {}

  /**
   * @param requests those that have no reply yet
   * @param ending null while the process runs, or while there is more to tell
   */
  public record News(List<Listed> requests, Errors errors, Ending ending) {}

  /**
   * A part of the standard error.
   *
   * @param start how many characters came before it
   * @param logged how many of the whole any driver has logged
   */
  public record Errors(long start, String text, long logged) {}

  /**
   * @param killedBecause null unless the daemon or its watchdog has had a reason to kill it
   * @param diskHadFailed whether its folder for temporary files was lately gone or read-only
   * @param unsaved null, or the error for files that it has left in a folder that is not kept
   */
  public record Ending(
      int status,
      String killedBecause,
      boolean diskWasFull,
      boolean diskHadFailed,
      String unsaved,
      String site) {}

  public byte[] encode(byte[] payload) {
    byte[] json = Json.toBytes(this);
    return ByteBuffer.allocate(1 + Integer.BYTES + json.length + payload.length)
        .put((byte) SERVICE)
        .putInt(json.length)
        .put(json)
        .put(payload)
        .array();
  }

  /**
   * @throws MalformedException if the bytes are no such call
   */
  static ProgramCall decode(byte[] bytes) {
    byte[] json = Arrays.copyOfRange(bytes, 1 + Integer.BYTES, payloadStart(bytes));
    return Json.fromBytes(json, ProgramCall.class);
  }

  static byte[] payloadOf(byte[] bytes) {
    return Arrays.copyOfRange(bytes, payloadStart(bytes), bytes.length);
  }

  private static int payloadStart(byte[] bytes) {
    int header = 1 + Integer.BYTES;
    int length = bytes.length < header ? -1 : ByteBuffer.wrap(bytes).getInt(1);
    if (length < 0 || length > bytes.length - header) {
      throw new MalformedException("not a call about a program");
    }
    return header + length;
  }
}
