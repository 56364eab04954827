package carpool.metadata.jobs;

/** The values of {@code --clock}. Null stands for a command that has not given the option. */
public enum ClockChoice {
  /** The time of the run's first attempt. */
  RUN,
  REAL
}
