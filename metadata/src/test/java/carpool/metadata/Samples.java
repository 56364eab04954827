package carpool.metadata;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.link.Digest;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Records for tests. Their content is random, so that it does not compress. */
public final class Samples {
  public static final String SCHEMA = "{\"type\":\"struct\"}";

  private Samples() {}

  public static byte[] bytes(long seed, int count) {
    byte[] bytes = new byte[count];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  public static List<StoredFile> files(String seed, int count) {
    Random random = new Random(seed.hashCode());
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new StoredFile(
                    "part-" + i,
                    new Digest(random.nextLong(), random.nextLong()),
                    random.nextInt(1 << 24),
                    random.nextInt(1 << 20),
                    List.of(0, 1)))
        .toList();
  }

  public static Segment segment(String id, int chunks) {
    List<Member> members = List.of(new Member(0, 1), new Member(1, 2), new Member(2, 4));
    return new Segment(id, Layout.complete(members, 2), files(id, chunks));
  }

  /** As a load makes it on 600 nodes: each chunk is on two pairs of them. */
  public static Segment wideSegment(String id, int chunks) {
    Random random = new Random(id.hashCode());
    List<StoredFile> files = new ArrayList<>();
    long row = 0;
    while (files.size() < chunks) {
      int rows = 20_000 + random.nextInt(200_000);
      int pair = random.nextInt(300);
      int other = (pair + 1 + random.nextInt(299)) % 300;
      var digest = new Digest(random.nextLong(), random.nextLong());
      List<Integer> holders = List.of(2 * pair, 2 * pair + 1, 2 * other, 2 * other + 1);
      files.add(
          new StoredFile("row-" + row, digest, 23L * rows + random.nextInt(rows), rows, holders));
      row += rows;
    }
    List<Member> members = IntStream.range(0, 600).mapToObj(node -> new Member(node, 2)).toList();
    return new Segment(id, Layout.complete(members, 2), files);
  }

  public static Table table(String name, int chunks) {
    return new Table(name, SCHEMA, List.of(segment(name + chunks, chunks)));
  }

  public static Job job(String name, int textBytes) {
    return new Job(name, Job.SQL, HexFormat.of().formatHex(bytes(name.hashCode(), textBytes / 2)));
  }

  public static Night night(String id, Job... jobs) {
    return night(id, List.of(jobs));
  }

  public static Night night(String id, List<Job> jobs) {
    return new Night(id, jobs, 0, true, false, 0);
  }

  public static JobRecord completed(JobRecord record, Output output) {
    return record.withState(JobRecord.State.COMPLETE).withOutput(output);
  }
}
