package carpool.cli.night;

import carpool.cli.host.Folders;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads jobs from the files and folders that the user named. A job is named after its file. */
public final class JobFiles {
  private static final String SUFFIX = ".sql";
  private static final String HINT = "Name .sql files or folders of them, .py scripts or jars.";

  private JobFiles() {}

  /** In the order given, and by name within a folder. A file that is named twice counts once. */
  public static List<JobOrder> read(List<Path> paths, Programs programs) throws IOException {
    List<JobOrder> jobs = new ArrayList<>();
    for (Path path : paths) {
      // Only by name: a folder's other scripts are more likely to be modules than jobs.
      if (Programs.isProgram(path)) {
        String name = path.getFileName().toString();
        jobs.add(programs.order(name.substring(0, name.lastIndexOf('.')), path));
        continue;
      }
      for (Path file : filesAt(path)) {
        jobs.add(new JobOrder(read(file), List.of()));
      }
    }
    return jobs.stream().distinct().toList();
  }

  private static List<Path> filesAt(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new UserError(path + " does not exist. " + HINT);
    }
    List<Path> candidates = Files.isDirectory(path) ? Folders.list(path) : List.of(path);
    List<Path> files = candidates.stream().filter(JobFiles::isSql).toList();
    if (files.isEmpty()) {
      throw new UserError(path + " holds no job. " + HINT);
    }
    return files;
  }

  private static boolean isSql(Path file) {
    String name = file.getFileName().toString();
    return name.endsWith(SUFFIX) && !name.startsWith(".") && !Files.isDirectory(file);
  }

  private static Job read(Path file) throws IOException {
    String name = file.getFileName().toString();
    try {
      return new Job(name.substring(0, name.lastIndexOf(SUFFIX)), Job.SQL, Files.readString(file));
    } catch (CharacterCodingException e) {
      throw new UserError(file + " is not text in UTF-8. Save it as that.");
    }
  }
}
