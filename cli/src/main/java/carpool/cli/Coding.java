package carpool.cli;

import carpool.pool.UserError;

/** The value of {@code --coding}: how many nodes map each chunk, or 0 to let Carpool choose. */
record Coding(int r) {
  static Coding parse(String text) {
    if (!text.matches("auto|[1-4]")) {
      throw new UserError("use auto, 1, 2, 3 or 4, not '" + text + "'.");
    }
    return new Coding(text.equals("auto") ? 0 : Integer.parseInt(text));
  }
}
