package carpool.cli.command;

import carpool.metadata.common.UserError;

/** The value of {@code --coding}: how many nodes map each chunk, or 0 to let Carpool choose. */
public record Coding(int r) {
  public static Coding parse(String text) {
    if (!text.matches("auto|[1-4]")) {
      throw new UserError("use auto, 1, 2, 3 or 4, not '" + text + "'.");
    }
    return new Coding(text.equals("auto") ? 0 : Integer.parseInt(text));
  }
}
