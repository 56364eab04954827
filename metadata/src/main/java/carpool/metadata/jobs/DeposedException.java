package carpool.metadata.jobs;

import carpool.metadata.common.UserError;

/** A try of a program may write no more, because its job has ended, moved or been started again. */
public final class DeposedException extends UserError {
  public DeposedException(String job) {
    super("job " + job + " has ended, moved or been started again, so this try may write no more.");
  }
}
