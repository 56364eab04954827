package carpool.chaos.history;

import carpool.metadata.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Events, one JSON object a line, each written as it happens. Thread-safe. */
public final class History {
  private final Path file;

  public History(Path file) {
    this.file = file;
  }

  public synchronized void add(Event event) throws IOException {
    String line = Json.MAPPER.writeValueAsString(event) + "\n";
    Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  public synchronized List<Event> read() throws IOException {
    List<Event> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      events.add(Json.MAPPER.readValue(line, Event.class));
    }
    return events;
  }
}
