package carpool.pool;

/** Lets a write through only while the pod's epoch node is at the version that an attempt left. */
record Fence(int pod, int version) {
  String path() {
    return Paths.of(Paths.EPOCHS, pod);
  }

  long epoch() {
    return version + 1L;
  }
}
