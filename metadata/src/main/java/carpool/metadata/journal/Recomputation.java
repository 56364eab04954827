package carpool.metadata.journal;

import carpool.metadata.Pool;
import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.catalog.Table;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.WriteLog;
import carpool.metadata.metrics.CostMetrics;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Whether a complete job is running again, because another job or its own night needs its output
 * and can reach no copy. That output was confirmed and may have been read. So the job stays
 * complete whatever becomes of this run, and its files are replaced only by files with the same
 * bytes.
 */
public enum Recomputation {
  NONE,
  QUEUED,
  RUNNING,
  /** The run was cancelled. No other is started until the job is submitted again. */
  CANCELLED,
  /** The run gave other bytes, as a script's random numbers would, and they were discarded. */
  DIFFERED,
  /** The output could not be made again, and its night has failed for that reason. */
  LOST;

  public boolean isUnderWay() {
    return this == QUEUED || this == RUNNING;
  }

  /** Blocks. Says why a complete job's output cannot be made again, if it cannot. */
  public static Optional<String> obstacle(Pool pool, JobRecord complete) {
    if (complete.job().isProgram()) {
      Optional<String> obstacle = obstacleOfProgram(complete);
      if (obstacle.isPresent()) {
        return obstacle;
      }
    }
    if (complete.output().varies()) {
      return Optional.of("another run would differ");
    }
    return switch (complete.recomputation()) {
      case DIFFERED -> Optional.of("another run gave other bytes");
      case CANCELLED -> Optional.of("making it again was cancelled");
      case LOST -> Optional.of("it could not be made again");
      case NONE, QUEUED, RUNNING -> {
        List<Table> loaded = pool.snapshots().read().tablesFor(complete);
        yield pool.journal()
                .inputs()
                .areUnchanged(
                    complete.job(), complete.decisions().ofUnchangedTables(), loaded, table -> true)
            ? Optional.empty()
            : Optional.of("its input has changed since");
      }
    };
  }

  /**
   * Whether this program is running again for its output, and must leave out the writes that it has
   * made. One that made none runs as usual, and is refused any that it tries.
   */
  public static boolean replaysProgram(JobRecord record) {
    return record.recomputation().isUnderWay() && !record.program().writes().isEmpty();
  }

  /**
   * A replay runs the program's code, and only its user knows that its unseen writes may repeat.
   * That code may also clear a folder or a database before a save, which a replay would leave out.
   */
  private static Optional<String> obstacleOfProgram(JobRecord program) {
    WriteLog writes = program.program().writes();
    if (!program.program().restartable() || ApplicationSpec.isServer(program.job())) {
      return Optional.of("a program is not run twice unasked");
    } else if (!ApplicationSpec.of(program.job()).inherited().isEmpty()) {
      return Optional.of("the variables of the shell that submitted it were not kept");
    } else if (!program.neededRuns().isEmpty()) {
      return Optional.of("the jobs that it needs have been run again since it started");
    }
    boolean isScript = ApplicationSpec.of(program.job()).form() == ApplicationSpec.Form.SQL;
    return !CatalogWrites.areAllOf(writes) || isScript && !writes.isEmpty()
        ? Optional.of("another run could repeat or undo its writes")
        : Optional.empty();
  }

  public static String describeLoss(PoolSpec spec, StoredFile file) {
    String holders =
        file.holders().stream()
            .map(node -> spec.node(node).name())
            .collect(Collectors.joining(" or "));
    return "no intact copy of %s can be had from %s".formatted(file.name(), holders);
  }

  static JobRecord lost(JobRecord complete, String reason) {
    return ended(complete, LOST, "its output was lost before its night ended: " + reason);
  }

  static JobRecord begin(JobRecord complete) {
    return complete.withRecomputation(QUEUED).withPosting(complete.posting().recalled());
  }

  /**
   * Applies a change of the scheduler's to a job's record. During a recomputation the change is
   * given the record of an unfinished job, and only what is safe is taken from its result.
   */
  static JobRecord applyToRun(JobRecord record, UnaryOperator<JobRecord> change) {
    if (!record.recomputation().isUnderWay()) {
      return change.apply(record);
    }
    JobRecord run =
        change.apply(
            record.withState(record.runState()).withFigures(CostMetrics.NONE).withoutFaults());
    JobRecord next =
        record
            .withPosting(run.posting())
            .withProgram(run.program().withInterrupted(false))
            .withMoreFaults(run.faults())
            .withFigures(record.figures().plus(run.figures().wasted()));
    return switch (run.state()) {
      case QUEUED -> next.withRecomputation(QUEUED);
      case RUNNING -> next.withRecomputation(RUNNING);
      case FAILED -> ended(next, NONE, "its output could not be made again: " + run.error());
      case CANCELLED -> ended(next, CANCELLED, "its output was not made again: " + run.error());
      case COMPLETE ->
          run.output().idOfParts().equals(record.output().idOfParts())
              ? ended(
                  next.withOutput(remade(record, run)).withMissingOutput(null),
                  NONE,
                  "its output was made again")
              : ended(next, DIFFERED, "another run gave other bytes, so the first output stands");
    };
  }

  /** A program keeps the id of the try that completed, by which its writes are known. */
  private static Output remade(JobRecord complete, JobRecord run) {
    return complete.job().isProgram()
        ? complete.output().withFiles(run.output().files())
        : run.output();
  }

  private static JobRecord ended(JobRecord record, Recomputation outcome, String note) {
    List<String> notes = new ArrayList<>(record.notes());
    if (!notes.contains(note)) {
      notes.add(note);
    }
    return record.withRecomputation(outcome).withNotes(notes);
  }
}
