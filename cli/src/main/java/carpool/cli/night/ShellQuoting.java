package carpool.cli.night;

import carpool.cli.night.Parameters.Value;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Escapes;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes a value into a shell command. Where it is a word of its own, with or without quotes, it
 * may be any text, and stays one word. Inside a longer word or quoted text, which may well be a
 * program for sed, awk or another shell, it may have only characters that mean little to any of
 * them.
 */
final class ShellQuoting implements Parameters.Quoting {
  private static final Pattern PLAIN = Pattern.compile("[\\p{L}\\p{N}_./:,@%+-]+");
  private static final Pattern PLAIN_WITH_SPACES = Pattern.compile("[\\p{L}\\p{N}_./:,@%+ -]*");

  /** After one of these, the shell's quoting is more than this class follows, or is undone. */
  private static final Pattern INTRICATE =
      Pattern.compile(
          "\\$[({]|`|<<|(?<!\\S)#|\\b(?:eval|ssh|(?:ba|da|k|z)?sh(?: +[\\w+-]+)* +-\\w*c)\\b");

  /**
   * What may come before a value that is the rest of its word: an option's or a variable's name.
   */
  private static final Pattern NAME_OF_VALUE = Pattern.compile("|-\\w|[\\w.-]+=");

  /** The plain characters that also delimit patterns, as in {@code s/a/b/}. */
  private static final String DELIMITERS = "/:,@%+";

  private static final String WORD_SEPARATORS = " \t\n;|&<>()";

  private static final char NO_QUOTE = 0;
  private static final char AFTER_BACKSLASH = '\\';

  @Override
  public String quote(Value value, String before, String after) {
    String text = value.text();
    boolean beginsWord = before.matches("(?s)(.*\\s)?['\"]?");
    if (beginsWord && text.startsWith("-") && !text.matches(Value.NUMBER)) {
      throw value.refusal("the command would take it for an option.");
    }
    String head = startOfWord(before);
    String tail = restOfWord(before, after);
    if (!NAME_OF_VALUE.matcher(head).matches() || !tail.isEmpty()) {
      requireHarmlessBetween(head, value, tail);
    }
    if (PLAIN.matcher(text).matches()) {
      return text;
    }
    char quote = openQuote(before);
    if (quote != AFTER_BACKSLASH && !INTRICATE.matcher(before).find()) {
      String singleQuoted = "'" + Escapes.inSingleQuotes(text) + "'";
      if (quote == NO_QUOTE && !endsQuotedText(before) && !startsQuotedText(after)) {
        return singleQuoted;
      }
      if (quote != NO_QUOTE && fillsItsQuotes(quote, before, after)) {
        return quote + singleQuoted + quote;
      }
      if (quote != NO_QUOTE && PLAIN_WITH_SPACES.matcher(text).matches()) {
        return text;
      }
    }
    throw couldBeCode(value);
  }

  /**
   * The word may be a program, in which the value must stay the number or the text that it
   * replaces.
   */
  private static void requireHarmlessBetween(String head, Value value, String tail) {
    String text = value.text();
    if (value.standsForNumber() && !text.matches(Value.NUMBER)) {
      throw value.refusal("the command uses it as a number.");
    }
    boolean endsPattern =
        DELIMITERS
            .chars()
            .anyMatch(sign -> Stream.of(head, text, tail).allMatch(s -> s.indexOf(sign) >= 0));
    if (endsPattern || !PLAIN_WITH_SPACES.matcher(text).matches()) {
      throw couldBeCode(value);
    }
  }

  /** The part of the value's word that comes before it, without quotes. */
  private static String startOfWord(String before) {
    int start = before.length();
    while (start > 0 && !separatesWords(before, start - 1)) {
      start--;
    }
    return withoutQuotes(before.substring(start));
  }

  /** The part of the value's word that comes after it, without quotes. */
  private static String restOfWord(String before, String after) {
    String command = before + after;
    int end = before.length();
    while (end < command.length() && !separatesWords(command, end)) {
      end++;
    }
    return withoutQuotes(command.substring(before.length(), end));
  }

  private static boolean separatesWords(String command, int at) {
    return WORD_SEPARATORS.indexOf(command.charAt(at)) >= 0
        && openQuote(command.substring(0, at)) == NO_QUOTE;
  }

  private static String withoutQuotes(String text) {
    return text.replaceAll("['\"]", "");
  }

  private static UserError couldBeCode(Value value) {
    return value.refusal(
        "the command could take it for code there. Pass it in a variable, as with env = { VALUE = \"${%s}\" } and \"$VALUE\"."
            .formatted(value.name()));
  }

  private static boolean fillsItsQuotes(char quote, String before, String after) {
    String outside = before.substring(0, before.length() - 1);
    return openQuote(outside) == NO_QUOTE
        && !endsQuotedText(outside)
        && after.startsWith("" + quote)
        && !startsQuotedText(after.substring(1));
  }

  /** As in {@code awk '$1 < '${limit}}, where the value becomes part of the quoted program. */
  private static boolean endsQuotedText(String before) {
    return before.matches("(?s).*['\"][^\\s'\"]*");
  }

  private static boolean startsQuotedText(String after) {
    return after.matches("(?s)[^\\s'\"]*['\"].*");
  }

  private static char openQuote(String command) {
    char quote = NO_QUOTE;
    for (int at = 0; at < command.length(); at++) {
      char next = command.charAt(at);
      if (next == '\\' && quote != '\'') {
        if (++at == command.length()) {
          return AFTER_BACKSLASH;
        }
      } else if (next == quote) {
        quote = NO_QUOTE;
      } else if (quote == NO_QUOTE && (next == '\'' || next == '"')) {
        quote = next;
      }
    }
    return quote;
  }
}
