package carpool.metadata.client;

import carpool.metadata.common.ZnodePaths;

/** Lets a write through only while the pod's epoch node is at the version that an attempt left. */
public record Fence(int pod, int version) {
  public String path() {
    return ZnodePaths.of(ZnodePaths.EPOCHS, pod);
  }

  public long epoch() {
    return version + 1L;
  }
}
