package carpool.cli.command;

import carpool.metadata.common.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * {@code @FILE} on the command line stands for the words in that file, which other users cannot see
 * in {@code ps}. Words are separated by white space, and may be quoted with ' or ". Nothing else is
 * special, except that a word that starts with # begins a comment.
 *
 * <p>Picocli's own {@code @FILE} is not used: it cuts a password short at a #, expands a program's
 * arguments too, and takes a missing file for a plain word.
 */
public final class ArgumentFiles {
  private static final Pattern PIECE = Pattern.compile("'([^']*)'|\"([^\"]*)\"|([^\\s'\"]+)");
  private static final Pattern GAP = Pattern.compile("(?:\\s|#[^\n]*)*+");

  private ArgumentFiles() {}

  /**
   * Leaves what follows {@code --} alone, for that is a program's. {@code @@x} gives {@code @x}.
   */
  public static List<String> expand(List<String> arguments) {
    List<String> words = new ArrayList<>();
    for (String argument : arguments) {
      if (!argument.startsWith("@") || words.contains("--")) {
        words.add(argument);
      } else if (argument.startsWith("@@")) {
        words.add(argument.substring(1));
      } else {
        words.addAll(read(Path.of(argument.substring(1))));
      }
    }
    return words;
  }

  /** The text of a file that stands for exactly these words. */
  static String quote(List<String> words) {
    return words.stream()
        .map(word -> "'" + word.replace("'", "'\"'\"'") + "'\n")
        .collect(Collectors.joining());
  }

  private static List<String> read(Path file) {
    String text;
    try {
      text = Files.readString(file);
    } catch (IOException e) {
      throw new UserError(
          "cannot read arguments from %s. Check the path, or write @@ for a plain @."
              .formatted(file),
          e);
    }
    List<String> words = new ArrayList<>();
    Matcher piece = PIECE.matcher(text);
    for (int at = afterGap(text, 0); at < text.length(); at = afterGap(text, at)) {
      var word = new StringBuilder();
      while (at < text.length() && piece.region(at, text.length()).lookingAt()) {
        word.append(piece.group(piece.group(1) != null ? 1 : piece.group(2) != null ? 2 : 3));
        at = piece.end();
      }
      if (text.startsWith("'", at) || text.startsWith("\"", at)) {
        throw new UserError(file + " has a quote that is never closed.");
      }
      words.add(word.toString());
    }
    return words;
  }

  private static int afterGap(String text, int from) {
    Matcher gap = GAP.matcher(text).region(from, text.length());
    return gap.lookingAt() ? gap.end() : from;
  }
}
