package carpool.node.client;

import carpool.metadata.jobs.ApplicationSpec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Says which files in a folder belong to the output that was last fetched there. Each {@code get}
 * leaves a hidden list of its files, and the next may delete those and no others. Paths are
 * relative to the folder.
 */
public final class OutputList {
  public static final String FILE = ".carpool-files";

  /** Hadoop's mark of a complete output, which schedulers wait for. */
  public static final String SUCCESS = "_SUCCESS";

  /** What the footer of each of an output's Parquet files gives as its writer. */
  public static final String PARQUET_WRITER = "carpool version 1.0.0";

  /** For a folder without a list, as earlier releases left it. Only exact names count there. */
  public static final OutputList MISSING = new OutputList(null);

  private static final Pattern OUR_PART = Pattern.compile("part-[0-9]{5,}([.]parquet)?");
  private static final Pattern ANY_PART = Pattern.compile("part-([mr]-)?[0-9]+([-.].*)?");
  private static final Pattern CHECKSUM = Pattern.compile("(.*/)?[.]([^/]+)[.]crc");

  /** After its writer's name, a footer has only three bytes for each column. */
  private static final int FOOTER_END_BYTES = 64 << 10;

  /** Opens a file of any file system. */
  public interface Opener {
    InputStream open() throws IOException;
  }

  private final Set<String> paths;

  private OutputList(Set<String> paths) {
    this.paths = paths;
  }

  public static OutputList parse(byte[] content) {
    return new OutputList(
        new String(content, StandardCharsets.UTF_8).lines().collect(Collectors.toSet()));
  }

  /** Equal outputs have equal lists, so {@code diff -r} still compares two folders. */
  public static byte[] contentFor(Collection<String> paths) {
    String lines = paths.stream().sorted().map(path -> path + "\n").collect(Collectors.joining());
    return lines.getBytes(StandardCharsets.UTF_8);
  }

  public boolean isMissing() {
    return paths == null;
  }

  public boolean hasFile(String path) {
    if (isMissing()) {
      return path.equals(ApplicationSpec.PRINTED) || OUR_PART.matcher(nameOf(path)).matches();
    }
    return path.equals(FILE) || paths.contains(path);
  }

  /**
   * Whether a file that {@link #hasFile} accepts by its name alone may be the only copy of what
   * another tool wrote. Carpool names itself in a Parquet footer. Nothing tells a streaming job's
   * text from Hadoop's.
   */
  public boolean mayBeAnotherTools(String path, long length, Opener file) throws IOException {
    if (!isMissing() || !OUR_PART.matcher(nameOf(path)).matches()) {
      return false;
    }
    if (!path.endsWith(".parquet")) {
      return true;
    }
    try (InputStream in = file.open()) {
      in.skipNBytes(Math.max(0, length - FOOTER_END_BYTES));
      byte[] end = in.readNBytes(FOOTER_END_BYTES);
      return !new String(end, StandardCharsets.ISO_8859_1).contains(PARQUET_WRITER);
    }
  }

  /** Never true if the list is missing. */
  public boolean hasFolder(String path) {
    return !isMissing() && paths.stream().anyMatch(file -> file.startsWith(path + "/"));
  }

  /** Whether a reader would take the file for a part of an output, whichever tool wrote it. */
  public static boolean looksLikeAPart(String path) {
    return ANY_PART.matcher(nameOf(path)).matches();
  }

  /**
   * The file whose checksum Hadoop keeps at this path, or else the path itself. A checksum must go
   * with its file: Hadoop refuses to read a file that has another's.
   */
  public static String subjectOf(String path) {
    Matcher checksum = CHECKSUM.matcher(path);
    return checksum.matches() ? checksum.replaceFirst("$1$2") : path;
  }

  private static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
