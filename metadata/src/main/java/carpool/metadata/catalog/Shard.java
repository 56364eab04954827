package carpool.metadata.catalog;

import carpool.metadata.common.UserError;
import java.util.List;
import java.util.stream.IntStream;

/** One of {@code count} parts of a load or a download, numbered from 0. */
public record Shard(int index, int count) {
  /** A load's shards are all committed in one ZooKeeper transaction, whose size is limited. */
  public static final int MAX_COUNT = 1000;

  public Shard {
    if (count < 1 || count > MAX_COUNT || index < 0 || index >= count) {
      throw malformed(index + "/" + count);
    }
  }

  /**
   * @throws UserError unless the text is like {@code 3/200}
   */
  public static Shard parse(String text) {
    if (!text.matches("[0-9]{1,9}/[0-9]{1,9}")) {
      throw malformed(text);
    }
    String[] numbers = text.split("/");
    return new Shard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /** Its share of the items, which are dealt to the shards in turn. */
  public <T> List<T> of(List<T> all) {
    return IntStream.range(0, all.size())
        .filter(i -> i % count == index)
        .mapToObj(all::get)
        .toList();
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }

  private static UserError malformed(String text) {
    return new UserError(
        "'%s' is not a shard: give I/N, where N is at most %d and I counts from 0 to N-1"
            .formatted(text, MAX_COUNT));
  }
}
