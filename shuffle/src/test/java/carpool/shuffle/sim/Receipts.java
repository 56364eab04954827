package carpool.shuffle.sim;

import carpool.link.Digest;
import carpool.shuffle.output.FinishedParts;
import carpool.shuffle.output.Part;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A model of the store's lists of finished parts. */
record Receipts(World world, Program driver, Digest list, boolean mayExist)
    implements FinishedParts {
  Part add(Machine machine, int input, Part part) {
    machine.disk.addReceipt(list, new Found(input, part));
    return part;
  }

  @Override
  public CompletableFuture<List<Found>> on(int node) {
    Machine holder = world.machines.get(node);
    return world.network.ask(
        driver,
        holder.program(),
        () ->
            CompletableFuture.completedFuture(
                holder.disk.receipts.getOrDefault(list, List.of()).stream()
                    .filter(
                        it ->
                            it.part().bytes() == 0
                                || holder.disk.kept(it.part().digests().get(0), Long.MAX_VALUE))
                    .toList()));
  }

  @Override
  public void recordCopy(int node, int input, Part part) {
    Machine holder = world.machines.get(node);
    world.network.ask(
        driver,
        holder.program(),
        () -> CompletableFuture.completedFuture(add(holder, input, part)));
  }
}
