package carpool.shuffle.sim;

import java.io.IOException;
import java.io.UncheckedIOException;

/** For file operations that can't fail on a disk in memory. */
final class Io {
  interface Action {
    void run() throws IOException;
  }

  interface Query<T> {
    T get() throws IOException;
  }

  private Io() {}

  static void run(Action action) {
    get(
        () -> {
          action.run();
          return null;
        });
  }

  static <T> T get(Query<T> query) {
    try {
      return query.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
