package carpool.node.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;

/** A streaming job's parts are kept and sent gzipped, and the user gets plain text. */
public final class PackedText {
  private PackedText() {}

  /** The name that the user sees. That of any other file is unchanged. */
  public static String plainName(String name) {
    return name.replaceFirst("^(part-[0-9]+)[.]gz$", "$1");
  }

  public static boolean isPacked(Path part) {
    String name = part.getFileName().toString();
    return !plainName(name).equals(name);
  }

  /** The bytes that the user gets, whether or not the file is packed. */
  public static InputStream open(Path part) throws IOException {
    InputStream in = Files.newInputStream(part);
    return isPacked(part) ? new GZIPInputStream(in, 1 << 16) : in;
  }
}
