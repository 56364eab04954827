package carpool.metadata.catalog;

import java.util.List;
import java.util.Map;

/**
 * The files that one {@code carpool load} read, and how it read them. Nothing is left to infer, so
 * the same rows can be read again from the same files. This is part of a recorded plan's format.
 *
 * @param format parquet, orc, csv, json or text
 * @param options of Spark's reader, those that the loader chose included, and without credentials
 * @param mode Spark's name for what became of a malformed record, or null if it was refused
 * @param schemaJson the columns that were loaded
 * @param fileSchemaJson the columns that are in the files themselves, in their order there
 * @param folderColumns the names of those that came from {@code key=value} folders
 * @param files those that had rows, in the table's order
 */
public record SourceFiles(
    String format,
    Map<String, String> options,
    String mode,
    String schemaJson,
    String fileSchemaJson,
    List<String> folderColumns,
    List<Entry> files) {

  /** Every daemon holds the catalog in memory, so a load of more files does not list them. */
  public static final int MAX_FILES = 50_000;

  /**
   * @param path as Hadoop writes it, such as {@code file:/data/scans/part-0.parquet}
   * @param folder its values of the folder columns, such as {@code day=2026-03-01}, or empty
   */
  public record Entry(String path, long bytes, long rows, String folder) {}

  public SourceFiles {
    options = Map.copyOf(options);
    folderColumns = List.copyOf(folderColumns);
    files = List.copyOf(files);
  }

  SourceFiles withFiles(List<Entry> newFiles) {
    return new SourceFiles(
        format, options, mode, schemaJson, fileSchemaJson, folderColumns, newFiles);
  }
}
