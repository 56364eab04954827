package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Carries out one {@link Request.Confirm}. Every bundle implies the root that it came from, so if
 * all the roots together have the driver's digest, every bundle is right. It is all or nothing:
 * otherwise everything is left as it is, for a {@link BundleFetcher}.
 */
final class Confirmation {
  private final Request.Confirm request;
  private final StageStore store;
  private final Map<Integer, Region> regions = new TreeMap<>();

  Confirmation(Request.Confirm request, StageStore store) {
    this.request = request;
    this.store = store;
  }

  CompletableFuture<Boolean> run(Executor shortlyAfter) {
    request.inputs().stream()
        .forEach(
            input ->
                store.arriving(input, request.partitions()).ifPresent(r -> regions.put(input, r)));
    return Region.lastFrames(regions.values(), shortlyAfter).thenApply(ignored -> confirm());
  }

  private boolean confirm() {
    if (regions.values().stream().anyMatch(region -> region.missingBytes() > 0)) {
      return false;
    }
    Map<Integer, Digest> roots = new TreeMap<>();
    List<List<Piece>> bundles = new ArrayList<>();
    try (OpenFiles files = new OpenFiles()) {
      for (int input : request.inputs().stream().toArray()) {
        Optional<Digest> root;
        if (regions.containsKey(input)) {
          Region region = regions.get(input);
          region.refuseFrames();
          Optional<List<Piece>> pieces = Bundle.read(files, region, input, request.partitions());
          pieces.ifPresent(bundles::add);
          root = pieces.map(Bundle::root);
        } else {
          root = store.newestOutput(input).map(MapOutput::root);
        }
        if (root.isEmpty()) {
          return false;
        }
        roots.put(input, root.get());
      }
      if (!Request.Confirm.digest(roots.values()).equals(request.roots())) {
        return false;
      }
      store.inbox().admit(request.partitions(), bundles);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    regions.forEach((input, region) -> store.claim(input, request.partitions(), region.length()));
    roots.forEach((input, root) -> store.accept(request.session(), input, root));
    return true;
  }
}
