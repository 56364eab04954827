package carpool.metadata.client;

import carpool.link.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A value as one version of a node held it.
 *
 * @param value null if there is none
 * @param version -1 if there is no node
 * @param parts the paths of the nodes that hold a large value
 * @param pages the name of the node that holds each of its {@link Page}s
 */
public record Document<T>(
    String path, T value, int version, List<String> parts, Map<Digest, String> pages) {
  public static <T> Document<T> absent(String path) {
    return new Document<>(path, null, -1, List.of(), Map.of());
  }

  public Optional<T> optional() {
    return Optional.ofNullable(value);
  }

  public Document<T> withValue(T other) {
    return new Document<>(path, other, version, parts, pages);
  }

  <U> Document<U> as(Class<U> type) {
    return new Document<>(path, type.cast(value), version, parts, pages);
  }
}
