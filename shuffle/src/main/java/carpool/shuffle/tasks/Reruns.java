package carpool.shuffle.tasks;

/**
 * When an input whose task has started may be run again. One whose task threw an exception always
 * may, as in Spark. Unless reruns are free, inputs do not share a task, because one's exception
 * would repeat the others.
 */
public enum Reruns {
  /** After any fault, at once. See also {@link Work#mayBeDuplicated}. */
  FREELY,
  /**
   * Only if the task or its result is lost with its node, as in Spark without speculation. Until
   * the results are read, the new result may differ from the lost one.
   */
  IF_LOST,
  /** The stage fails instead, because the lost task may have written its rows. */
  NEVER;

  /** Unless reruns are free, a task or its result is lost once its node is this long silent. */
  public static final long LOST_AFTER_MILLIS = 20_000;
}
