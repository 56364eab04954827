package carpool.cli.command.table;

import carpool.cli.command.Child;
import carpool.cli.command.Coding;
import carpool.cli.command.Location;
import carpool.cli.command.PoolCommand;
import carpool.cli.command.job.Indexing;
import carpool.cli.host.LocalPool;
import carpool.cli.night.NightOrder;
import carpool.cli.plan.PlannedTables;
import carpool.cli.plan.PlannedTables.Storage;
import carpool.cli.report.UnfinishedLoad;
import carpool.cli.setup.ChunkSize;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Shard;
import carpool.metadata.catalog.Trust;
import carpool.metadata.common.Names;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.index.IndexKey;
import carpool.metadata.index.TableIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "load",
    description = {
      "Store a table.",
      "It replaces any table of that name once all of it is stored.",
      "A table that the pool file's night names gets the copies, pods and chunk size of its plan."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool load scans data/scans",
      "  carpool load --format csv --schema 'id BIGINT, city STRING' depots depots.csv",
      "  carpool load --key parcel scans data/scans",
      "  carpool load --all data --for jobs",
      "  carpool load --pods 0,1 audits data/audits",
      "  carpool load --append scans data/scans/day=2026-03-08",
      "  carpool load --append --trust new-rows orders exports/today.csv",
      "  carpool load --sync scans data/scans",
      "  carpool load --all --sync data",
      "  carpool load --append --chunk-size 256m scans data/scans/day=2026-03-09",
      "  carpool load --shard 17/200 --load-id 2026-03-09 scans /data/scans",
      "  carpool load scans hdfs://namenode:8020/logs/scans"
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:The rows are stored. With --shard, jobs see them once all shards are.",
      "1:The files or the request are wrong, an index could not be built, or it is not known whether --again took effect.",
      "2:The command line is wrong.",
      "3:The pool is down or silent. It is safe to try again."
    })
public final class LoadCommand extends PoolCommand {
  /** The loader takes this name for each folder in its path. */
  private static final String ALL_TABLES = "*";

  private static final String STORED_BUT =
      "the rows are stored, but not all their indexes are built: ";

  private enum Format {
    parquet,
    orc,
    csv,
    json,
    text
  }

  public enum Code {
    auto,
    mirrored,
    complete,
    grid
  }

  @Option(
      names = "--coding",
      paramLabel = "auto|1..4",
      defaultValue = "auto",
      description = "The highest r that jobs can use on this table. Default: auto.")
  private Coding coding;

  @Option(
      names = "--code",
      paramLabel = "CODE",
      defaultValue = "auto",
      description = {
        "How the copies are placed: ${COMPLETION-CANDIDATES}. Mirrored means four copies.",
        "Default: auto, which goes by the pod's width and the table's size."
      })
  private Code code;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "${COMPLETION-CANDIDATES}. Default: by the files' names, or else parquet.")
  private Format format;

  @Option(
      names = "--option",
      paramLabel = "KEY=VALUE",
      description = "An option of Spark's reader, such as sep=';', header=false or multiLine=true.")
  private Map<String, String> options = new LinkedHashMap<>();

  @Option(
      names = "--schema",
      paramLabel = "DDL",
      description = "The columns. Default: inferred from the files; with --append, the table's.")
  private String schema;

  @Option(
      names = "--append",
      description = {
        "Add the files that the table has not had.",
        "It is refused if they may repeat rows of files that were rewritten, compacted or renamed."
      })
  private boolean append;

  @Option(
      names = "--confirm-new",
      description =
          "With --append or --sync: the files that the table has not had hold only new rows.")
  private boolean confirmNew;

  /**
   * Each promise lets a load pass that is refused by default, because its files look exactly like
   * ones that would give wrong rows. Give one if it is true of the source. See
   * journal/trusted-sources.md.
   */
  @Option(
      names = "--trust",
      paramLabel = "PROMISE",
      split = ",",
      description = {
        "What is always true of the source. The table remembers it.",
        "rolling: it deletes its oldest days. new-rows: it clears or overwrites files, and new ones have only new rows.",
        "whole-files: no file is half written. nothing: forget the earlier promises."
      })
  private List<String> trust = List.of();

  @Option(
      names = "--again",
      description =
          "With --append: add all the files, even those that the table has had or dropped.")
  private boolean again;

  @Option(
      names = "--sync",
      description =
          "Replace the partitions whose files differ from PATH's, and add its new ones, in one step.")
  private boolean sync;

  @Option(
      names = "--delete",
      description =
          "With --sync: also remove the partitions that PATH lacks, and rows from elsewhere in those that it replaces.")
  private boolean delete;

  @Option(
      names = "--pods",
      paramLabel = "POD",
      split = ",",
      description = {
        "Store it only in these pods, and in one more if they are all on one host.",
        "Default: every pod that has room; with --append, those that have the table."
      })
  private List<Integer> pods = List.of();

  @Option(
      names = "--chunk-size",
      paramLabel = "SIZE",
      description = {
        "For a table that many loads will bring to terabytes: from 1m to 512m. Give it each time.",
        "Default: the plan's, or else at most 48m, by the size of this load."
      })
  private ChunkSize chunkSize;

  /**
   * Loads a source that is put together from links to other folders. It is off because whoever can
   * write to the source could plant a link, and so load any file that the loading user can read.
   * Turn it on if you trust everyone who can write there. There is no gain to measure. See
   * journal/safe-by-default.md.
   */
  @Option(
      names = "--follow-links",
      description = "Also load what symbolic links lead to outside PATH. Default: refuse them.")
  private boolean followLinks;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = {
        "PATH is one of N parts of about equal size, numbered from 0, which are loaded side by side.",
        "The table changes once all are stored. A shard can safely be run again."
      })
  private Shard shard;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description = "With --shard: the same for all shards of one load, and new for the next load.")
  private String loadId;

  @Option(
      names = "--all",
      description =
          "Take one folder in place of TABLE and PATH, and load each folder in it as a table.")
  private boolean all;

  @Option(
      names = "--key",
      paramLabel = "COLUMNS",
      description = {
        "Also build an index by these columns, which are separated by commas. Repeatable.",
        "With --all it is for each table that has them. See docs/indexes.md."
      })
  private List<String> keys = List.of();

  @Option(
      names = "--for",
      arity = "1..*",
      paramLabel = "JOB",
      description =
          "Also build the indexes that these jobs would read: .sql files, folders of them, or one night file.")
  private List<String> jobs = new ArrayList<>();

  @Spec private CommandSpec command;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "TABLE",
      description = "The name that jobs know it by.")
  private String table;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "PATH",
      description =
          "A file, a folder or a glob, here or in a Hadoop file system. See docs/tables.md.")
  private String path;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    takeOperandsFromJobs();
    requireConsistentOptions();
    String name = all ? ALL_TABLES : Names.table(table);
    List<List<String>> columns = keys.stream().map(IndexKey::columnsIn).toList();
    requireRunning(local);
    NightOrder readers =
        jobs.isEmpty() ? null : Indexing.readJobs(local, jobs.stream().map(Path::of).toList());
    int status = store(local, name, columns);
    return status != ExitCode.OK || columns.isEmpty() && readers == null
        ? status
        : buildIndexes(local, name, columns, readers);
  }

  /** In {@code --for a.sql b.sql TABLE PATH}, the option has taken all four words. */
  private void takeOperandsFromJobs() {
    int count = all ? 1 : 2;
    if (table == null && jobs.size() > count) {
      path = all ? null : jobs.remove(jobs.size() - 1);
      table = jobs.remove(jobs.size() - 1);
    }
  }

  /**
   * @param readers null without {@code --for}
   */
  private int buildIndexes(
      LocalPool local, String name, List<List<String>> columns, NightOrder readers)
      throws IOException, InterruptedException {
    Predicate<TableIndex> isOfThisLoad = index -> all || index.table().equals(name);
    try (Pool pool = connect(local)) {
      if (UnfinishedLoad.allOf(pool).stream()
          .anyMatch(load -> load.table().equals(name) && load.loadId().equals(loadId))) {
        return ExitCode.OK;
      }
      Indexing.build(
          local,
          pool,
          isOfThisLoad.and(
              index ->
                  columns.stream().anyMatch(it -> new IndexKey(index.table(), it).names(index))));
      int status = readers == null ? ExitCode.OK : Indexing.prepare(local, pool, readers);
      Indexing.show(pool, isOfThisLoad);
      return status;
    } catch (UnavailableException silent) {
      // Status 3 promises that the load is safe to repeat.
      throw again ? new UserError(STORED_BUT + silent.getMessage()) : silent;
    } catch (UserError failure) {
      throw new UserError(STORED_BUT + failure.getMessage());
    }
  }

  private int store(LocalPool local, String name, List<List<String>> columns)
      throws IOException, InterruptedException {
    String source = Location.toHadoop(all ? table : path);
    Map<String, Storage> plan = PlannedTables.of(local.dir());
    // Only the loader can list the folder, so it is also told what to do for each planned table.
    List<String> names = new ArrayList<>(List.of(name));
    names.addAll(all ? plan.keySet() : List.of());
    List<String> arguments = new ArrayList<>();
    long extraHeapBytes = 0;
    for (String each : names) {
      Optional<Storage> planned = Optional.ofNullable(plan.get(each));
      arguments.addAll(arguments.isEmpty() ? List.of() : List.of("--and"));
      arguments.addAll(List.of(local.dir().toString(), each, source));
      arguments.addAll(loaderOptions(planned));
      columns.forEach(key -> arguments.addAll(List.of("--key", String.join(",", key))));
      extraHeapBytes =
          Math.max(extraHeapBytes, chunkSizeOf(planned).map(ChunkSize::loaderHeapBytes).orElse(0L));
    }
    return Child.runLoader("carpool.spark.load.LoadMain", extraHeapBytes, arguments);
  }

  private List<String> loaderOptions(Optional<Storage> planned) {
    List<String> arguments = new ArrayList<>();
    boolean followsPlan = coding.r() == 0 && code != Code.mirrored;
    int copies = followsPlan ? planned.map(Storage::copies).orElse(0) : coding.r();
    // More rows go where the rest of the table is.
    List<Integer> where =
        append || sync || !pods.isEmpty() ? pods : planned.map(Storage::pods).orElse(pods);
    arguments.addAll(List.of("--coding", Integer.toString(copies)));
    if (followsPlan && code == Code.auto) {
      arguments.add("--planned");
    }
    if (code != Code.auto) {
      arguments.addAll(List.of("--code", code.name().toUpperCase(Locale.ROOT)));
    } else if (coding.r() == 0 && pods.isEmpty()) {
      planned.map(Storage::code).ifPresent(it -> arguments.addAll(List.of("--code", it.name())));
    }
    if (format != null) {
      arguments.addAll(List.of("--format", format.name()));
    }
    options.forEach((key, value) -> arguments.addAll(List.of("--option", key + "=" + value)));
    if (schema != null) {
      arguments.addAll(List.of("--schema", schema));
    }
    Stream.of("--append", "--confirm-new", "--again", "--sync", "--delete", "--follow-links")
        .filter(flag -> command.findOption(flag).<Boolean>getValue())
        .forEach(arguments::add);
    trust.forEach(word -> arguments.addAll(List.of("--trust", word)));
    if (shard != null) {
      arguments.addAll(List.of("--shard", shard.toString(), loadId));
    }
    if (!where.isEmpty()) {
      arguments.add("--pods");
      arguments.add(where.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
    chunkSizeOf(planned)
        .ifPresent(it -> arguments.addAll(List.of("--chunk-bytes", Long.toString(it.bytes()))));
    return arguments;
  }

  private Optional<ChunkSize> chunkSizeOf(Optional<Storage> planned) {
    return Optional.ofNullable(chunkSize)
        .or(() -> planned.map(Storage::chunkBytes).map(ChunkSize::new));
  }

  private void requireConsistentOptions() {
    if (table == null || all != (path == null)) {
      throw new ParameterException(
          command.commandLine(), "Give TABLE and PATH, or --all and a folder.");
    }
    List<String> promises =
        Stream.concat(Stream.of(Trust.values()).map(Trust::word), Stream.of("nothing")).toList();
    if (!promises.containsAll(trust)) {
      throw new ParameterException(
          command.commandLine(), "--trust takes " + String.join(", ", promises) + ".");
    }
    if (all && (schema != null || shard != null)) {
      throw new UserError("--all cannot be combined with --schema or --shard.");
    }
    if ((shard == null) != (loadId == null) || "".equals(loadId)) {
      throw new UserError(
          "give --shard and --load-id together: the id keeps the shards of two loads apart.");
    }
    if (sync && (append || shard != null)) {
      throw new UserError("--sync cannot be combined with --append or --shard.");
    }
    if (delete && !sync) {
      throw new UserError("--delete needs --sync.");
    }
    if (confirmNew && !append && !sync) {
      throw new UserError("--confirm-new needs --append or --sync.");
    }
    if (again && !append) {
      throw new UserError("--again needs --append.");
    }
    if (again && (shard != null || all)) {
      throw new UserError("--again cannot be combined with --shard or --all.");
    }
  }
}
