package carpool.chaos;

import carpool.cli.command.CommandProvider;

/** Adds {@code carpool chaos} to the command line when this jar is on its class path. */
public final class ChaosCommandProvider implements CommandProvider {
  @Override
  public Class<?> command() {
    return ChaosCommand.class;
  }
}
