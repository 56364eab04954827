package carpool.cli.command;

/** Adds a subcommand from another jar. The command line finds it with a service loader. */
public interface CommandProvider {
  /** A class with picocli's {@code Command} annotation. */
  Class<?> command();
}
