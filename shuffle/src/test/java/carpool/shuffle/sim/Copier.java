package carpool.shuffle.sim;

import carpool.link.Digest;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.output.OutputCommitter;
import carpool.shuffle.output.Part;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A model of the blob store's copy: the target fetches from any source, verifies and syncs. */
record Copier(World world, Program driver) implements OutputCommitter.Copier {
  @Override
  public CompletableFuture<Long> copy(int node, Part part, List<Integer> sources) {
    Machine target = world.machines.get(node);
    return world.network.ask(driver, target.program(), () -> fetch(target, part, sources));
  }

  @Override
  public CompletableFuture<List<Digest>> lacking(int node, List<Digest> parts) {
    Machine holder = world.machines.get(node);
    return world.network.ask(
        driver,
        holder.program(),
        () ->
            CompletableFuture.completedFuture(
                parts.stream().filter(part -> !holder.disk.kept(part, Long.MAX_VALUE)).toList()));
  }

  private CompletableFuture<Long> fetch(Machine target, Part part, List<Integer> sources) {
    if (target.disk.intact(part.digests().get(0)).isPresent()) {
      return CompletableFuture.completedFuture(0L);
    } else if (sources.isEmpty()) {
      return CompletableFuture.failedFuture(
          new StageFailure(FailureKind.INPUT, "no holder gave an intact copy"));
    }
    Machine source = world.machines.get(sources.get(0));
    return world
        .network
        .ask(
            target.program(),
            source.program(),
            () -> CompletableFuture.completedFuture(source.disk.intact(part.digests().get(0))))
        .exceptionally(failure -> Optional.empty())
        .thenCompose(
            bytes -> {
              if (bytes.isEmpty()) {
                return fetch(target, part, sources.subList(1, sources.size()));
              }
              target.disk.sync(bytes.get());
              return CompletableFuture.completedFuture(part.bytes());
            });
  }
}
