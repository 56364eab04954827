package carpool.node.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuWeightTest {
  private static List<Integer> nicenessOfEach(List<Integer> cores, int processors) {
    return cores.stream().map(own -> CpuWeight.niceness(own, cores, processors)).toList();
  }

  @Test
  void halfTheCoresGetHalfTheWeight() {
    assertEquals(List.of(6, 3, 0, 0), nicenessOfEach(List.of(1, 2, 4, 4), 8));
  }

  @Test
  void nodesKeepTheirWeightOnAHostWithRoomOrOfTheirOwn() {
    assertEquals(List.of(0, 0, 0), nicenessOfEach(List.of(1, 2, 4), 16));
    assertEquals(List.of(0), nicenessOfEach(List.of(8), 8));
  }

  @Test
  void nicenessStaysWithinTheRangeOfLinux() {
    assertEquals(List.of(19, 0), nicenessOfEach(List.of(1, 256), 256));
  }
}
