package carpool.shuffle.worker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.shuffle.protocol.KeptRun;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ReadRun;
import carpool.shuffle.protocol.RunBytes;
import carpool.shuffle.protocol.RunRequest;
import carpool.shuffle.protocol.WantedRun;
import carpool.shuffle.worker.rounds.PullQueue;
import carpool.shuffle.worker.storage.FolderSet;
import carpool.shuffle.worker.storage.RunStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one kept run to this node, from the first of its sources that gives it with the right
 * digest. It has one pull under way at a time.
 */
final class RunCopy {
  private static final Logger LOG = LoggerFactory.getLogger(RunCopy.class);

  private final FolderSet folders;
  private final RunStore store;
  private final PullQueue pulls;
  private final Meter meter;
  private final Digest family;
  private final WantedRun wanted;
  private final Iterator<Integer> sources;
  private final CompletableFuture<Boolean> copied = new CompletableFuture<>();

  // Of the source that is being tried.
  private int source;
  private Path file;
  private KeptRun run;
  private Digest.Hasher hasher;
  private long offset;

  RunCopy(
      FolderSet folders,
      RunStore store,
      PullQueue pulls,
      Meter meter,
      Digest family,
      WantedRun wanted) {
    this.folders = folders;
    this.store = store;
    this.pulls = pulls;
    this.meter = meter;
    this.family = family;
    this.wanted = wanted;
    this.sources = wanted.getSourcesList().iterator();
  }

  /** Completes with false if no source gave it. Fails if this node cannot store it. */
  CompletableFuture<Boolean> run() {
    if (sources.hasNext()) {
      source = sources.next();
      file = folders.choose(0).resolve(ShuffleWorker.INCOMING).resolve("run-" + UUID.randomUUID());
      run = null;
      hasher = Digest.hasher();
      offset = 0;
      pullMore();
    } else {
      copied.complete(false);
    }
    return copied;
  }

  private void pullMore() {
    ReadRun.Builder read = ReadRun.newBuilder().setKey(wanted.getKey()).setOffset(offset);
    pulls
        .pull(
            source, Messages.runs(family, RunRequest.newBuilder().setRead(read)), meter, this::add)
        .whenComplete((done, failure) -> next(failure));
  }

  private void add(byte[] answer) {
    RunBytes bytes = Messages.parse(RunBytes.parser(), answer);
    run = run == null ? bytes.getRun() : run;
    if (bytes.getData().isEmpty()
        || !bytes.getRun().equals(run)
        || !run.getKey().equals(wanted.getKey())) {
      throw new MalformedException("the run is no longer there");
    }
    byte[] data = bytes.getData().toByteArray();
    hasher.put(data, 0, data.length);
    offset += data.length;
    try {
      Files.write(file, data, CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void next(Throwable failure) {
    if (failure == null && offset < run.getBytes()) {
      pullMore();
      return;
    }
    try {
      if (failure instanceof UncheckedIOException ours) {
        throw ours;
      } else if (failure == null && Messages.bytes(hasher.finish()).equals(run.getDigest())) {
        store.adopt(family, run, file);
        copied.complete(true);
      } else {
        String why = failure == null ? "it is damaged" : failure.toString();
        LOG.info("Node {} did not give a kept run of family {}: {}", source, family, why);
        Files.deleteIfExists(file);
        run();
      }
    } catch (IOException | RuntimeException e) {
      file.toFile().delete();
      copied.completeExceptionally(e);
    }
  }
}
