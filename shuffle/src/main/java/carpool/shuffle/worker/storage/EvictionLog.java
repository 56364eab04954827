package carpool.shuffle.worker.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import carpool.link.Digest;
import carpool.shuffle.protocol.Eviction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest evictions of which no rerun has been told. They are kept in a file too, for the next
 * daemon. No answer depends on that file, so it is not synced, and a damaged line is skipped.
 */
final class EvictionLog {
  private static final Logger LOG = LoggerFactory.getLogger(EvictionLog.class);
  private static final int MAX_STAGES = 4096;
  private static final Pattern LINE = Pattern.compile("([0-9a-f]{32}) (\\d{1,18}) (\\d{1,3})");

  private final Path file;
  private final Map<Digest, Eviction> evictions = new LinkedHashMap<>();

  EvictionLog(Path file) {
    this.file = file;
    try {
      if (Files.exists(file)) {
        Files.readAllLines(file, ISO_8859_1).stream().limit(MAX_STAGES).forEach(this::recover);
      }
    } catch (IOException e) {
      LOG.warn("Reports will not tell of earlier evictions: {}", e.toString());
    }
  }

  void add(Digest stage, Eviction eviction) {
    evictions.put(stage, eviction);
    if (evictions.size() > MAX_STAGES) {
      evictions.remove(evictions.keySet().iterator().next());
    }
    save();
  }

  Set<Digest> stages() {
    return evictions.keySet();
  }

  /** Gives a stage's eviction, and forgets it. */
  Optional<Eviction> take(Digest stage) {
    Optional<Eviction> eviction = Optional.ofNullable(evictions.remove(stage));
    eviction.ifPresent(taken -> save());
    return eviction;
  }

  private void recover(String line) {
    Matcher fields = LINE.matcher(line);
    var reason =
        fields.matches() ? Eviction.Reason.forNumber(Integer.parseInt(fields.group(3))) : null;
    if (reason != null) {
      var eviction = Eviction.newBuilder().setAtMillis(Long.parseLong(fields.group(2)));
      evictions.put(Digest.parse(fields.group(1)), eviction.setReason(reason).build());
    }
  }

  private void save() {
    List<String> lines =
        evictions.entrySet().stream().map(it -> line(it.getKey(), it.getValue())).toList();
    try {
      Path draft = file.resolveSibling(file.getFileName() + ".new");
      Files.move(Files.write(draft, lines), file, ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.debug("The next daemon will not know of the latest evictions: {}", e.toString());
    }
  }

  private static String line(Digest stage, Eviction eviction) {
    return stage.hex() + " " + eviction.getAtMillis() + " " + eviction.getReason().getNumber();
  }
}
