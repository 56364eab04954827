package carpool.cli.job;

import carpool.cli.host.LocalPool;
import carpool.cli.night.JobOrder;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UserError;
import carpool.metadata.common.Variable;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RestartOptions;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs the script of {@code carpool sql}, and prints what it printed. Its job takes the first free
 * name of {@code _sql-1}, {@code _sql-2} and so on. So commands run side by side, and yet the pool
 * keeps only as many records and outputs as ever ran at once.
 */
public final class Statements {
  private static final Pattern NOISE =
      Pattern.compile(
          "running .*, statement \\d+ of .*|.* ended with status 1:|\\S+ client WARN .*");

  private final LocalPool local;
  private final Pool pool;

  public Statements(LocalPool local, Pool pool) {
    this.local = local;
    this.pool = pool;
  }

  public static String read(Path file) throws IOException {
    if (Files.isDirectory(file) || !Files.exists(file)) {
      throw new UserError(file + " is not a file.");
    }
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new UserError(file + " is not text in UTF-8. Save it as that.");
    }
  }

  public void run(JobOrder script) throws IOException, InterruptedException {
    for (int number = 1; ; number++) {
      String name = "_sql-" + number;
      Optional<Subscription> claim = pool.journal().claimAlone(name);
      if (claim.isPresent()) {
        try (var held = claim.get()) {
          // The job of a command that was killed runs on.
          if (pool.journal().job(name).filter(it -> !it.state().finished()).isEmpty()) {
            runAs(name, script);
            return;
          }
        }
      }
    }
  }

  private void runAs(String name, JobOrder script) throws IOException, InterruptedException {
    Night night = submit(name, script);
    var cancel =
        new Thread(
            () -> {
              recordOf(night).ifPresent(it -> pool.journal().cancel(List.of(name)));
              pool.close();
            });
    Runtime.getRuntime().addShutdownHook(cancel);
    try (var progress = Progress.transientOnly()) {
      new NightWatch(local, pool, night, progress).await();
    } catch (UserError failure) {
      throw local.isDown()
          ? failure
          : recordOf(night).map(JobRecord::error).map(Statements::plain).orElse(failure);
    } finally {
      removeQuietly(cancel);
    }
    Printed.show(pool, night.jobs().get(0));
  }

  /** Each command is new work, so it has a run id of its own. */
  private Night submit(String name, JobOrder script) throws IOException {
    try (var shipping = new Shipping(pool)) {
      Job job = script.job();
      var named =
          new Job(name, job.kind(), job.text(), job.settings(), shipping.ship(script.files()));
      String id = UUID.randomUUID().toString();
      String user = Variable.CARPOOL_USER.value().orElse(System.getProperty("user.name"));
      long nowMillis = System.currentTimeMillis();
      var night =
          new Night(
              id, List.of(named), 0, true, false, nowMillis, "", 0, Map.of(), false, id, user);
      shipping.submit(night, true, RestartOptions.NONE);
      return night;
    }
  }

  private Optional<JobRecord> recordOf(Night night) {
    return pool.journal()
        .job(night.jobs().get(0).name())
        .filter(it -> it.night().equals(night.id()));
  }

  /** Without the script's progress, and without advice about options that only {@code run} has. */
  private static UserError plain(String error) {
    return new UserError(
        error
            .replaceFirst("\nWith --run-id .*$", "")
            .replaceFirst(" Add --done .*", "")
            .lines()
            .filter(line -> !NOISE.matcher(line).matches())
            .collect(Collectors.joining("\n")));
  }

  private static void removeQuietly(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException exiting) {
      // The hook is running.
    }
  }
}
