package carpool.metadata.journal;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.Samples;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.ProgramReads;
import carpool.metadata.jobs.ProgramReads.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ProgramReadsTest {
  private final Table outline = Samples.table("t", 1).withSegments(List.of());

  @Test
  void hundredsOfChangesToOneTableFitTheJobsRecord() {
    List<Version> versions = new ArrayList<>(List.of(new Version(null, List.of())));
    List<String> ids = new ArrayList<>();
    for (int change = 0; change < 800; change++) {
      if (change == 700) {
        ids.remove(5);
      }
      ids.add(UUID.randomUUID().toString());
      versions.add(new Version(outline, List.copyOf(ids)));
    }
    versions.add(new Version(null, List.of()));
    var reads = new ProgramReads(Map.of("t", versions), List.of(), Map.of());

    byte[] stored = Json.toBytes(reads.compacted());

    assertThat(stored.length).isLessThan(256 << 10);
    assertThat(Json.fromBytes(stored, ProgramReads.class).expanded()).isEqualTo(reads);
  }

  @Test
  void whatAnEarlierReleaseStoredIsWholeAlready() {
    String stored =
        """
        {"tables": {"t": [{"segmentIds": ["a"]}, {"segmentIds": ["a", "b"]}]}, "segments": [], "copies": {}}""";

    assertThat(Json.fromBytes(stored.getBytes(), ProgramReads.class).expanded().tables().get("t"))
        .containsExactly(new Version(null, List.of("a")), new Version(null, List.of("a", "b")));
  }
}
