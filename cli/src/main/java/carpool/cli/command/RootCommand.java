package carpool.cli.command;

import carpool.cli.host.LocalPool;
import java.io.IOException;

/** What a subcommand needs from the options of {@code carpool} itself. */
public interface RootCommand {
  /** The class that starts the command line. */
  String MAIN_CLASS = "carpool.cli.Main";

  /** The pool that {@code --dir} or the environment names. */
  LocalPool pool() throws IOException;
}
