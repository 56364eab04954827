package carpool.shuffle.worker;

import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.ReserveRoom;
import carpool.shuffle.worker.storage.FolderSet;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The room that tasks have reserved for the map outputs which they are writing. A reservation ends
 * when its output is adopted or abandoned, or when its executor has ended. Thread-safe.
 */
public final class IncomingRoom {
  private record Claim(long bytes, ProcessHandle writer) {}

  private final FolderSet folders;
  private final DiskBudget budget;
  private final Map<Long, Claim> claims = new ConcurrentHashMap<>();

  IncomingRoom(FolderSet folders, DiskBudget budget) {
    this.folders = folders;
    this.budget = budget;
  }

  /** Adds to the ticket's reservation, or ends it if the request has no bytes. */
  void reserve(ReserveRoom request) {
    long bytes = request.getBytes();
    if (bytes <= 0) {
      release(request.getTicket());
      return;
    }
    budget.reserve(bytes);
    claims.merge(
        request.getTicket(),
        new Claim(bytes, ProcessHandle.of(request.getPid()).orElse(null)),
        (old, more) -> new Claim(old.bytes + more.bytes, old.writer));
  }

  void release(long ticket) {
    Claim claim = claims.remove(ticket);
    if (claim != null) {
      budget.release(claim.bytes);
    }
  }

  /** Whether the budget has already counted this file of an incoming folder. */
  public boolean covers(File file) {
    return claims.keySet().stream().flatMap(IncomingRoom::namesOf).anyMatch(file.getName()::equals);
  }

  /** Deletes the files of executors that have ended, and gives their room back. */
  public void reclaim() {
    for (var claim : List.copyOf(claims.entrySet())) {
      ProcessHandle writer = claim.getValue().writer;
      if (writer == null || !writer.isAlive()) {
        namesOf(claim.getKey())
            .forEach(name -> folders.find(ShuffleWorker.INCOMING + "/" + name).toFile().delete());
        release(claim.getKey());
      }
    }
  }

  private static Stream<String> namesOf(long ticket) {
    String name = Long.toHexString(ticket);
    return Stream.of(name, name + MapOutputWriter.SPILL_SUFFIX);
  }
}
