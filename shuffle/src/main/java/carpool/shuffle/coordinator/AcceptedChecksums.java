package carpool.shuffle.coordinator;

import carpool.link.Digest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The durable record of one stage's accepted checksums, which binds every later attempt. */
public interface AcceptedChecksums {
  CompletableFuture<Optional<List<Digest>>> read();

  /** The first list ever proposed wins. Completes with the winner once that is durable. */
  CompletableFuture<List<Digest>> propose(List<Digest> checksums);

  /** Lets the next proposal win. Completes once that is durable. */
  CompletableFuture<Void> forget();
}
