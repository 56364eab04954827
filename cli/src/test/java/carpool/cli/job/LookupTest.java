package carpool.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.StreamSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LookupTest {
  private final Night later = night("7f3a9c01-55", "8");
  private final Night earlier = night("20c4e7d2-66", "7");

  @Test
  void aNameIsNotTakenForTheStartOfAnotherNightsId() {
    assertThat(Lookup.among(List.of(later, earlier), "7")).isEqualTo(earlier);
    assertThatThrownBy(() -> Lookup.among(List.of(later), "7")).hasMessageContaining("no night");
  }

  @Test
  void anIdIsFoundAsHistoryShowsIt() {
    assertThat(Lookup.among(List.of(later, earlier), "20c4e7d2")).isEqualTo(earlier);
  }

  @Test
  void aRunIdPrevailsOverTheNameOfALaterNight() {
    Night first =
        new Night("a", List.of(), 0, true, false, 0, "monday", 0, null, false, "monday", null);
    assertThat(Lookup.among(List.of(night("b", "monday"), first), "monday")).isEqualTo(first);
  }

  @Test
  void aNightWithoutANameIsFoundAsHistoryShowsIt() {
    var job = new StreamSpec(List.of("t"), "cat", null, null, null, null).toJob("reach");
    var unnamed = new Night("a", List.of(job), 0, true, false, 0);
    Night named = night("b", "reach");

    assertThat(Lookup.among(List.of(later, unnamed), "reach")).isEqualTo(unnamed);
    assertThat(Lookup.among(List.of(unnamed, named), "reach")).isEqualTo(named);
  }

  private static Night night(String id, String name) {
    return new Night(id, List.of(), 0, true, false, 0, name, 0, Map.of(), false);
  }
}
