package carpool.metadata.catalog;

import java.util.HashMap;
import java.util.Map;

/** The properties of each database, by its name. The default database is not among them. */
public record Databases(Map<String, Map<String, String>> properties) {
  public static final Databases NONE = new Databases(Map.of());

  public Databases {
    properties = Map.copyOf(properties);
  }

  /** Leaves a database that exists as it is. */
  public Databases with(String name, Map<String, String> itsProperties) {
    var all = new HashMap<>(properties);
    all.putIfAbsent(name, Map.copyOf(itsProperties));
    return new Databases(all);
  }

  public Databases without(String name) {
    var all = new HashMap<>(properties);
    all.remove(name);
    return new Databases(all);
  }
}
