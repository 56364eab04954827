package carpool.cli.command.table;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.catalog.PartitionFolder;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DropCommandTest {
  @Test
  void aTimeThatCouldMeanAPartitionIsRefused() {
    for (String folder : List.of("day=2025-03-01", "day=20250301", "year=2025/month=3")) {
      assertThatThrownBy(() -> check(folder, "2025-03-02"))
          .hasMessageContainingAll("=VALUE", "--loaded-before 2025-03-02");
    }
    for (String folder : List.of("at=2025-03-01 04%3A00%3A00", "day=2025-03-01/hour=4")) {
      assertThatThrownBy(() -> check(folder, "2025-03-02T04:00")).hasMessageContaining("=VALUE");
    }
  }

  @Test
  void anyOtherTimeIsThatOfLoading() {
    assertThatCode(() -> check("hub=north", "2025-03-02")).doesNotThrowAnyException();
    assertThatCode(() -> check("day=2025-03-01", "2025-03-02T04:00Z")).doesNotThrowAnyException();
  }

  @Test
  void anEmptyListOfSegmentsIsRefused() {
    assertThatThrownBy(() -> DropCommand.named(new Table("t", "{}", List.of()), List.of()))
        .hasMessageContaining("names no segment");
  }

  private static void check(String folder, String time) {
    var folders = List.of(new PartitionFolder(folder, 1, List.of()));
    var segment = new Segment("a", List.of(), List.of(), 0, folders, 0);
    var definition = new TableDefinition(List.of(folder.split("=")[0]), Map.of());
    DropCommand.requireNoPartitionIsMeant(new Table("t", "{}", definition, List.of(segment)), time);
  }
}
