package carpool.cli.command.table;

import carpool.cli.command.Child;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.text.Units;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Catalog;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.StoredFile;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drop",
    description = {
      "Delete a table, or some of its partitions or loads. The outputs of jobs that read it stay.",
      "Nights that were submitted earlier still read all of it. The disks are freed when they end."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool drop scans",
      "  carpool drop scans --before day=2026-03-01",
      "  carpool drop scans --partition day=2026-03-08",
      "  carpool drop scans --loaded-before 2026-03-01",
      "  carpool drop scans --segment 3f2a91c0",
      "  carpool drop scans --load-id 2026-03-09"
    })
public final class DropCommand extends PoolCommand {
  private static final Pattern ANY_NUMBER = Pattern.compile("=[^/]*[0-9]");

  /** Two numeric levels, or a value with more digits than a date has. */
  private static final Pattern FINER_THAN_A_DAY =
      Pattern.compile("=[^/]*[0-9].*=[^/]*[0-9]|=([^/0-9]*[0-9]){9}");

  @Parameters(paramLabel = "TABLE", description = "The table's name.")
  private String table;

  @Option(
      names = "--partition",
      paramLabel = "COLUMN=VALUE",
      description = "Only this partition, written like its folders: year=2026/month=3. Repeatable.")
  private List<String> partitions;

  @Option(
      names = "--before",
      paramLabel = "COLUMN=VALUE",
      description = {
        "Only the partitions before this one.",
        "A time alone means --loaded-before, and is refused if it could mean a partition."
      })
  private String before;

  @Option(
      names = "--loaded-before",
      paramLabel = "TIME",
      description =
          "Only what was loaded before this: 2026-03-01, 2026-03-01T04:00 or 2026-03-01T04:00Z.")
  private String loadedBefore;

  @Option(
      names = "--segment",
      paramLabel = "ID",
      split = ",",
      description = "Only these loads, as `carpool tables TABLE` names them.")
  private List<String> segments;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description = "Only the stored shards of this unfinished load. The table stays as it is.")
  private String loadId;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    if (Stream.of(partitions, before, loadedBefore, segments, loadId)
            .filter(Objects::nonNull)
            .count()
        > 1) {
      throw new UserError(
          "give only one of --partition, --before, --loaded-before, --segment and --load-id.");
    }
    try (Pool pool = connect(local)) {
      if (loadId != null) {
        if (!pool.shardedLoads().drop(table, loadId)) {
          throw new UserError(
              "%s has no unfinished load %s. `carpool tables` lists them."
                  .formatted(table, loadId));
        }
        return ExitCode.OK;
      }
      Table stored = TablesCommand.find(pool, table);
      if (partitions != null) {
        return dropPartitions(local, "--partition", partitions);
      } else if (before != null && before.contains("=")) {
        return dropPartitions(local, "--before", List.of(before));
      } else if (before != null) {
        requireNoPartitionIsMeant(stored, before);
        drop(pool, stored, older(stored, parseTime(before)));
      } else if (loadedBefore != null) {
        drop(pool, stored, older(stored, parseTime(loadedBefore)));
      } else if (segments != null) {
        drop(pool, stored, named(stored, segments));
      } else {
        pool.catalog().drop(table);
      }
      return ExitCode.OK;
    }
  }

  private int dropPartitions(LocalPool local, String option, List<String> filters)
      throws IOException, InterruptedException {
    var arguments = new ArrayList<>(List.of(local.dir().toString(), table, option));
    arguments.addAll(filters);
    return Child.runSpark("carpool.spark.load.PartitionDropMain", arguments);
  }

  /**
   * Refuses a time that could be meant as a partition's value. A date could if the partitions have
   * any number, as {@code day=20260301} and {@code year=2026} have. A time of day could if they
   * have something finer than a day. The partitions that a program wrote could have anything.
   */
  static void requireNoPartitionIsMeant(Table stored, String time) {
    List<String> columns = stored.definition().partitionColumns();
    Pattern alike = time.contains("T") ? FINER_THAN_A_DAY : ANY_NUMBER;
    boolean hasUnlistedPartitions =
        stored.segments().stream().anyMatch(it -> it.folders().isEmpty() && it.rows() > 0);
    if (!columns.isEmpty()
        && (hasUnlistedPartitions
            || stored.loadedFolders().anyMatch(folder -> alike.matcher(folder.path()).find()))) {
      throw new UserError(
          ("%s is partitioned by %s, so --before %s could mean a partition or the time of loading."
                  + " Give --before %s=VALUE for the partitions before one, or --loaded-before %3$s.")
              .formatted(stored.name(), String.join(", ", columns), time, columns.get(0)));
    }
  }

  private void drop(Pool pool, Table stored, List<Segment> dropped) {
    Set<String> ids = dropped.stream().map(Segment::id).collect(Collectors.toSet());
    if (segments == null) {
      pool.catalog().expireSegments(stored.name(), ids);
    } else {
      pool.catalog()
          .changeSegments(
              stored.name(),
              all -> {
                Catalog.requireSegments(all, ids);
                return all.stream().filter(s -> !ids.contains(s.id())).toList();
              });
    }
    List<StoredFile> chunks =
        dropped.stream().flatMap(segment -> segment.chunks().stream()).toList();
    System.out.printf(
        "dropped %d of %d segments of %s: %s rows, %s in all copies%n",
        ids.size(),
        stored.segments().size(),
        stored.name(),
        Units.count(chunks.stream().mapToLong(StoredFile::rows).sum()),
        Units.bytes(chunks.stream().mapToLong(c -> c.bytes() * c.holders().size()).sum()));
  }

  private static List<Segment> older(Table stored, Instant time) {
    return stored.segments().stream()
        .filter(s -> s.loadedAtMillis() < time.toEpochMilli())
        .toList();
  }

  static List<Segment> named(Table stored, List<String> ids) {
    if (ids.isEmpty()) {
      throw new UserError(
          "--segment names no segment. `carpool tables %s` lists them.".formatted(stored.name()));
    }
    List<Segment> named = new ArrayList<>();
    for (String id : Set.copyOf(ids)) {
      List<Segment> matches = stored.segments().stream().filter(s -> s.id().endsWith(id)).toList();
      if (id.isEmpty() || matches.size() != 1) {
        throw new UserError(
            "'%s' names %d segments, not one. `carpool tables %s` lists them."
                .formatted(id, matches.size(), stored.name()));
      }
      named.addAll(matches);
    }
    return named;
  }

  /** Without an offset it is this machine's local time. */
  private static Instant parseTime(String text) {
    try {
      TemporalAccessor time =
          DateTimeFormatter.ISO_DATE_TIME.parseBest(
              text.contains("T") ? text : text + "T00:00",
              ZonedDateTime::from,
              LocalDateTime::from);
      return Instant.from(
          time instanceof LocalDateTime local ? local.atZone(ZoneId.systemDefault()) : time);
    } catch (DateTimeParseException e) {
      throw new UserError(
          "'" + text + "' is not a time. Write it as 2026-03-01 or 2026-03-01T04:00.");
    }
  }
}
