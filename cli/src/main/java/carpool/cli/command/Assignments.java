package carpool.cli.command;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Adds an option's {@code NAME=VALUE} to its map. Picocli's own way gives double quotes a meaning,
 * and prints a value in which they are unbalanced, although that may be a password.
 */
public final class Assignments implements IParameterConsumer {
  @Override
  public void consumeParameters(Stack<String> words, ArgSpec option, CommandSpec command) {
    String[] parts = words.isEmpty() ? new String[0] : words.pop().split("=", 2);
    if (parts.length < 2 || parts[0].startsWith("--")) {
      throw new ParameterException(
          command.commandLine(),
          "%s takes %s.".formatted(((OptionSpec) option).names()[0], option.paramLabel()));
    }
    Map<String, String> all = new LinkedHashMap<>(option.<Map<String, String>>getValue());
    all.put(parts[0], parts[1]);
    option.setValue(all);
  }
}
