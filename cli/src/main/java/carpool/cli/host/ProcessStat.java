package carpool.cli.host;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What Linux says of a process in {@code /proc/PID/stat}; proc(5) numbers the fields. */
public record ProcessStat(long pid, char state, long group, int threads, long startTicks) {
  private static final int FIRST_FIELD_AFTER_NAME = 3;

  public static Optional<ProcessStat> of(long pid) {
    return read(pid, "stat").map(stat -> parse(pid, stat));
  }

  static List<ProcessStat> all() {
    return ProcessHandle.allProcesses().flatMap(process -> of(process.pid()).stream()).toList();
  }

  /** A zombie counts until its last thread has gone, because until then it holds its ports. */
  public boolean isAlive() {
    return state != 'Z' || threads > 1;
  }

  public boolean isPaused() {
    return state == 'T';
  }

  /** Unless it has ended, and its id has passed to another process or to a thread of one. */
  void kill() {
    ProcessHandle.of(pid)
        .filter(handle -> of(pid).filter(now -> now.startTicks == startTicks).isPresent())
        .ifPresent(ProcessHandle::destroyForcibly);
  }

  public boolean hasArgument(String argument) {
    return read(pid, "cmdline").orElse("").contains('\0' + argument + '\0');
  }

  /** Whether it was started with this {@code NAME=VALUE} in its environment. */
  boolean hasVariable(String assignment) {
    return assignments().contains(assignment);
  }

  /** The variables that it was started with, or none if it has ended or is another user's. */
  Map<String, String> environment() {
    return assignments().stream()
        .map(assignment -> assignment.split("=", 2))
        .filter(parts -> parts.length == 2)
        .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1], (first, later) -> first));
  }

  private List<String> assignments() {
    return List.of(read(pid, "environ").orElse("").split("\0"));
  }

  List<String> arguments() {
    return List.of(read(pid, "cmdline").orElse("").split("\0"));
  }

  /** Compares the folders themselves, since a path may mean another in the process's mounts. */
  boolean worksIn(Path folder) {
    try {
      return Files.isSameFile(Path.of("/proc", Long.toString(pid), "cwd"), folder);
    } catch (IOException goneOrNotOurs) {
      return false;
    }
  }

  Optional<Path> workingDirectory() {
    try {
      return Optional.of(Files.readSymbolicLink(Path.of("/proc", Long.toString(pid), "cwd")));
    } catch (IOException goneOrNotOurs) {
      return Optional.empty();
    }
  }

  private static ProcessStat parse(long pid, String stat) {
    // The name, in parentheses, may itself hold spaces and parentheses.
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
    return new ProcessStat(
        pid,
        fields[0].charAt(0),
        Long.parseLong(fields[5 - FIRST_FIELD_AFTER_NAME]),
        Integer.parseInt(fields[20 - FIRST_FIELD_AFTER_NAME]),
        Long.parseLong(fields[22 - FIRST_FIELD_AFTER_NAME]));
  }

  private static Optional<String> read(long pid, String file) {
    try {
      byte[] bytes = Files.readAllBytes(Path.of("/proc", Long.toString(pid), file));
      return Optional.of(new String(bytes, StandardCharsets.UTF_8)).filter(text -> !text.isEmpty());
    } catch (IOException gone) {
      return Optional.empty();
    }
  }
}
