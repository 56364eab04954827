package carpool.metadata.common;

/** Something that goes on in the background until it, or its pool, is closed. */
public interface Subscription extends AutoCloseable {
  @Override
  void close();
}
