package carpool.metadata.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.Samples;
import carpool.metadata.common.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tables as a release wrote them that stored neither a definition nor inherited folders. */
class LegacyTablesTest {
  private static final String FLAGGED =
      """
      {"fields": [{"name": "id"}, {"name": "day", "metadata": {"carpool.partition": true}}]}""";

  @Test
  void partitionColumnsAreTakenFromTheFoldersOnceAndOutlastThem() {
    Table table = legacy("t", "{}", new PartitionFolder("day=1/a%3Db+c=x", 1, List.of(7L)));
    assertThat(table.definition().partitionColumns()).containsExactly("day", "a=b+c");

    Table emptied = Json.fromBytes(Json.toBytes(table.withSegments(List.of())), Table.class);
    assertThat(emptied.definition()).isEqualTo(table.definition());
  }

  @Test
  void declaredPartitionColumnsAreKeptAndMissingOnesAreNotTrusted() {
    assertThat(legacy("t", FLAGGED).definition().partitionColumns()).containsExactly("day");
    assertThat(LegacyTables.mayHaveLostPartitionColumns(legacy("t", "{}").definition())).isTrue();
    assertThat(LegacyTables.mayHaveLostPartitionColumns(Samples.table("t", 1).definition()))
        .isFalse();
  }

  @Test
  void onlyAnOldTableWithUnderscoresMayBeOneInADatabase() {
    assertThat(LegacyTables.mayBe("db.t", legacy("db__t", "{}"))).isTrue();
    assertThat(LegacyTables.mayBe("db__t", legacy("db__t", "{}"))).isFalse();
    assertThat(LegacyTables.mayBe("db.t", Samples.table("db__t", 1))).isFalse();
  }

  @Test
  void oldTablesHaveDifferentIds() {
    assertThat(legacy("t", "{}").id()).isNotEqualTo(legacy("u", "{}").id());
  }

  private static Table legacy(String name, String schemaJson, PartitionFolder... folders) {
    Segment sample = Samples.segment("s", 1);
    var segment = new Segment("s", sample.layouts(), sample.chunks(), 0, List.of(folders), 0);
    ObjectNode json = Json.MAPPER.valueToTree(new Table(name, schemaJson, List.of(segment)));
    json.remove("definition");
    json.remove("id");
    ((ObjectNode) json.at("/segments/0")).remove("inheritedFolders");
    return Json.fromBytes(Json.toBytes(json), Table.class);
  }
}
