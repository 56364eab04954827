package carpool.cli.host;

import carpool.metadata.common.UserError;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A process that outlives the command that started it, with all its children.
 *
 * <p>The group is remembered in {@code run/NAME.pid} in the pool's folder, because a node's own
 * folder may be wiped. Ids are reused, so the file also has the boot and the leader's start time: a
 * stranger is never taken for ours.
 */
public final class ProcessGroup {
  private static final String SUFFIX = ".pid";
  private static final Duration KILL_PATIENCE = Duration.ofSeconds(60);

  /** Becomes its arguments once it reads a line, and ends if its input is closed first. */
  private static final List<String> HELD_BACK =
      List.of("setsid", "sh", "-c", "read -r line && exec \"$@\" </dev/null", "sh");

  private final Path poolDir;
  private final Path pidFile;
  private final Supplier<Optional<ProcessStat>> unrecorded;

  ProcessGroup(Path poolDir, String name) {
    this(poolDir, name, Optional::empty);
  }

  /**
   * @param unrecorded finds the leader if its record was lost
   */
  ProcessGroup(Path poolDir, String name, Supplier<Optional<ProcessStat>> unrecorded) {
    this.poolDir = poolDir;
    this.unrecorded = unrecorded;
    this.pidFile = runDir(poolDir).resolve(name + SUFFIX);
  }

  static Path runDir(Path poolDir) {
    return poolDir.resolve("run");
  }

  /** Every group that was recorded for the pool, whether or not it still runs. */
  static List<ProcessGroup> recorded(Path poolDir) throws IOException {
    try (Stream<Path> files = Files.list(runDir(poolDir))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(SUFFIX))
          .map(name -> new ProcessGroup(poolDir, name.substring(0, name.lastIndexOf(SUFFIX))))
          .toList();
    } catch (NoSuchFileException neverStarted) {
      return List.of();
    }
  }

  /**
   * Starts the command as the leader of a new session, so that no terminal's signals reach it. It
   * runs only once it is recorded, so neither a full disk nor our own death leaves an orphan.
   */
  Process start(ProcessBuilder builder) throws IOException {
    // Our child is no group leader, so setsid needs no fork, and its pid is the group's id.
    builder.command(Stream.concat(HELD_BACK.stream(), builder.command().stream()).toList());
    Files.createDirectories(pidFile.getParent());
    Process leader = builder.directory(poolDir.toFile()).redirectInput(Redirect.PIPE).start();
    try (OutputStream release = leader.getOutputStream()) {
      record(leader);
      release.write('\n');
    }
    return leader;
  }

  private void record(Process leader) {
    long startTicks = ProcessStat.of(leader.pid()).map(ProcessStat::startTicks).orElse(0L);
    Path draft = pidFile.resolveSibling(pidFile.getFileName() + ".new");
    try {
      Files.writeString(draft, leader.pid() + " " + startTicks + " " + bootId() + "\n");
      Files.move(draft, pidFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UserError(
          "cannot write %s (%s). Make room on that disk, or mend it."
              .formatted(pidFile, e.getMessage()),
          e);
    }
  }

  /** The group's id, which is its leader's, as long as the leader runs. */
  public Optional<Long> id() {
    return leader().map(ProcessStat::pid);
  }

  /** The pool's folder that started the group, if ours only has a copy of its record. */
  Optional<Path> originalPoolDir() {
    return leader().flatMap(ProcessStat::workingDirectory).filter(this::hasSameRecord);
  }

  private boolean hasSameRecord(Path otherPoolDir) {
    Path record = runDir(otherPoolDir).resolve(pidFile.getFileName());
    try {
      return !Files.isSameFile(otherPoolDir, poolDir) && Files.mismatch(record, pidFile) < 0;
    } catch (IOException noRecord) {
      return false;
    }
  }

  public boolean isPaused() {
    return leader().filter(ProcessStat::isPaused).isPresent();
  }

  /**
   * Kills the groups all at once, paused processes too, and returns when they are gone. Whatever a
   * pool confirmed is already on disk, and a gentler end would let the driver watch its nodes leave
   * and fail jobs that the next {@code up} should resume.
   */
  static void kill(Collection<ProcessGroup> groups) throws IOException, InterruptedException {
    var deadline = Deadline.after(KILL_PATIENCE);
    for (var left = members(groups); !left.isEmpty(); left = members(groups)) {
      if (deadline.hasPassed()) {
        List<Long> pids = left.stream().map(ProcessStat::pid).toList();
        throw new UserError(
            "processes " + pids + " do not end. Run this as the user who started the pool.");
      }
      left.forEach(ProcessStat::kill);
      Thread.sleep(20);
    }
    for (ProcessGroup group : groups) {
      Files.deleteIfExists(group.pidFile);
    }
  }

  private static List<ProcessStat> members(Collection<ProcessGroup> groups) {
    if (groups.stream().allMatch(group -> group.started().isEmpty())) {
      return List.of(); // Listing the host's processes once for each of 600 nodes takes a minute.
    }
    List<ProcessStat> all = ProcessStat.all().stream().filter(ProcessStat::isAlive).toList();
    return groups.stream().flatMap(g -> g.membersAmong(all).stream()).toList();
  }

  private List<ProcessStat> membersAmong(List<ProcessStat> all) {
    Optional<Started> started = started();
    if (started.isEmpty() || originalPoolDir().isPresent()) {
      return List.of();
    }
    long id = started.get().pid();
    List<ProcessStat> members = all.stream().filter(p -> p.group() == id || p.pid() == id).toList();
    // Orphans have no leader to vouch for them, but each of our JVMs is given the pool's folder.
    boolean ours =
        members.stream()
            .anyMatch(
                p -> started.get().is(p) || p.pid() != id && p.hasArgument(poolDir.toString()));
    return ours ? members : List.of();
  }

  Optional<ProcessStat> leader() {
    return started().flatMap(Started::running);
  }

  private Optional<Started> started() {
    Optional<Started> recorded = readRecord();
    Predicate<Started> runs = it -> it.running().isPresent();
    return recorded
        .filter(runs)
        .or(() -> unrecorded.get().map(p -> new Started(p.pid(), p.startTicks())).filter(runs))
        .or(() -> recorded);
  }

  private Optional<Started> readRecord() {
    try {
      String[] words = Files.readString(pidFile).strip().split(" ");
      return words.length == 3 && words[2].equals(bootId())
          ? Optional.of(new Started(Long.parseLong(words[0]), Long.parseLong(words[1])))
          : Optional.empty();
    } catch (NoSuchFileException | NumberFormatException notRecorded) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String bootId() throws IOException {
    return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0);
  }

  private record Started(long pid, long startTicks) {
    boolean is(ProcessStat process) {
      return process.pid() == pid && process.startTicks() == startTicks;
    }

    Optional<ProcessStat> running() {
      return ProcessStat.of(pid).filter(this::is).filter(ProcessStat::isAlive);
    }
  }
}
