package carpool.cli.report;

import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.journal.Recomputation;
import carpool.node.client.OutputAudit;
import carpool.node.store.StoreClient;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A complete job whose output cannot be fetched.
 *
 * @param files how many of its files no node has confirmed
 * @param reason names one of them, and its holders
 */
@JsonNaming(SnakeCaseStrategy.class)
public record LostOutput(String job, int files, String reason, boolean beingMadeAgain) {
  private static final Duration PATIENCE_FOR_A_NODE = Duration.ofSeconds(2);

  /**
   * Null if ZooKeeper does not answer in time.
   *
   * @param up the nodes to ask
   */
  static List<LostOutput> findAll(Path poolDir, Set<Integer> up, Duration patience) {
    return CompletableFuture.supplyAsync(
            () -> findAll(poolDir, up), task -> new Thread(task, "output-audit").start())
        .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static List<LostOutput> findAll(Path poolDir, Set<Integer> up) {
    try (Pool pool = Pool.connect(poolDir);
        var calls = pool.newCalls(null)) {
      List<JobRecord> complete =
          pool.journal().jobs().stream()
              .filter(job -> job.state() == JobRecord.State.COMPLETE)
              .toList();
      Map<String, OutputAudit.Loss> losses =
          OutputAudit.findLosses(new StoreClient(calls), complete, up, PATIENCE_FOR_A_NODE);
      return complete.stream()
          .filter(job -> losses.containsKey(job.job().name()))
          .map(job -> of(pool, job, losses.get(job.job().name())))
          .toList();
    } catch (UserError | InterruptedException noAnswer) {
      return null;
    }
  }

  private static LostOutput of(Pool pool, JobRecord job, OutputAudit.Loss loss) {
    return new LostOutput(
        job.job().name(),
        loss.files(),
        Recomputation.describeLoss(pool.spec(), loss.file()),
        job.recomputation().isUnderWay());
  }

  String toText() {
    String remedy =
        beingMadeAgain
            ? "It is being made again."
            : "Bring a node back with `carpool up`, or run the job with --again.";
    return "The output of %s is lost: %s. %s".formatted(job, reason, remedy);
  }
}
