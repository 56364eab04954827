package carpool.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Not picocli's own, whose {@code --help} clashes with the one that every command inherits. */
@Command(
    name = "help",
    description = "List the commands, or explain one.",
    footerHeading = "%nExample:%n",
    footer = "  carpool help run")
final class HelpCommand implements Runnable {
  @Spec private CommandSpec command;

  @Parameters(arity = "0..1", paramLabel = "COMMAND", description = "The one to explain.")
  private String name;

  @Override
  public void run() {
    CommandLine root = command.root().commandLine();
    CommandLine wanted = name == null ? root : root.getSubcommands().get(name);
    if (wanted == null) {
      throw new ParameterException(root, "there is no command '" + name + "'.");
    }
    wanted.usage(System.out);
  }
}
