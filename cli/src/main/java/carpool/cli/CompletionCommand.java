package carpool.cli;

import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "completion",
    description = "Print a script with which bash or zsh completes commands and options.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  source <(carpool completion)",
      "  carpool completion > /etc/bash_completion.d/carpool"
    })
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec command;

  @Override
  public void run() {
    System.out.print(script(command.root().commandLine()));
  }

  /** One script serves both shells: in zsh it turns on the emulation of bash's completion. */
  static String script(CommandLine root) {
    // Picocli turns off bash's fallback to file names, which a path that may be a URI relies on.
    return AutoComplete.bash(root.getCommandName(), root)
        .replaceAll("(?m)^.*compopt \\+o default\n", "");
  }
}
