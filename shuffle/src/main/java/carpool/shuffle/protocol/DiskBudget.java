package carpool.shuffle.protocol;

/** The bytes that a node may still put on its disk. Thread-safe. */
public interface DiskBudget {
  /** The code of the refusal that {@link #reserve} throws. */
  int FULL = 507;

  /** Takes the bytes, or throws a {@code RefusedException} with code {@link #FULL}. */
  void reserve(long bytes);

  void release(long bytes);
}
