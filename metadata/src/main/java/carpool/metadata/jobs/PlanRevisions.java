package carpool.metadata.jobs;

import java.util.Optional;

/**
 * Numbers the versions of the planning rules. A build has only its own rules, so it can make an
 * output's bytes again only if that output has the build's number. A change that gives some query
 * other bytes takes the next free number, for each kind of job that it reaches, and the release
 * that had the old number goes into {@link #releaseOf}. See journal/plan-rules.md.
 */
public final class PlanRevisions {
  /** Of SQL and streaming jobs. */
  public static final int OF_JOBS = 6;

  public static final int OF_PROGRAMS = 6;

  private PlanRevisions() {}

  /** Names the release that made these choices, if its rules were not this build's. */
  public static Optional<String> otherRelease(PlanChoices choices) {
    return otherRelease(choices.revision(), OF_JOBS);
  }

  /** The same for a job's or a program's output. */
  public static Optional<String> otherRelease(Output output) {
    if (output.choices() != null) {
      return otherRelease(output.choices());
    }
    return output.programRevision() == null
        ? Optional.of("a release of Carpool before 0.5.0")
        : otherRelease(output.programRevision(), OF_PROGRAMS);
  }

  private static Optional<String> otherRelease(int revision, int own) {
    return revision == own ? Optional.empty() : Optional.of(releaseOf(revision));
  }

  private static String releaseOf(int revision) {
    return switch (revision) {
      case 0 -> "Carpool 0.3.0";
      case 1, 2 -> "a build of Carpool between 0.3.0 and 0.4.0";
      case 3 -> "Carpool 0.4.0";
      case 4 -> "Carpool 0.5.0";
      case 5 -> "Carpool 0.6.0";
      default -> "a later release of Carpool";
    };
  }
}
