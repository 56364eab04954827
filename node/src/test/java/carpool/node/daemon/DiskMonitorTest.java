package carpool.node.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.spec.DataFolder;
import carpool.node.checkup.DiskStatus;
import carpool.node.checkup.DiskStatus.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskMonitorTest {
  private static final DataFolder A = new DataFolder(Path.of("/a"));
  private static final DataFolder B = new DataFolder(Path.of("/b"));

  private final Set<DataFolder> failing = new HashSet<>();
  private final Set<DataFolder> hanging = new HashSet<>();
  private final List<Runnable> stuckProbes = new ArrayList<>();
  private List<DataFolder> listed = List.of(A, B);
  private final DiskMonitor monitor =
      new DiskMonitor(() -> listed, this::probe, folder -> probe -> run(folder, probe));

  @Test
  void aFolderThatKeepsFailingIsDroppedAndMustWorkLongerEachTime() {
    monitor.useThoseThatWork();
    for (int probation :
        List.of(DiskMonitor.FIRST_PROBATION_TICKS, 4 * DiskMonitor.FIRST_PROBATION_TICKS)) {
      failing.add(A);
      assertThat(tick(DiskMonitor.MAX_FAILURES_IN_A_ROW)).containsExactly(A, B);
      assertThat(tick(1)).containsExactly(B);
      assertThat(monitor.status().join().get(0).describe()).contains("/a has failed", "I/O error");

      failing.clear();
      assertThat(tick(probation + 1)).containsExactly(B);
      assertThat(monitor.status().join())
          .map(DiskStatus::state)
          .containsExactly(State.WAITING, State.OK);
      assertThat(tick(1)).containsExactly(A, B);
    }
  }

  @Test
  void aFolderThatHangsIsDropped() {
    monitor.useThoseThatWork();
    hanging.add(B);

    assertThat(tick(DiskMonitor.MAX_SILENT_TICKS)).containsExactly(A, B);
    assertThat(tick(1)).containsExactly(A);
    assertThat(monitor.status().join())
        .map(DiskStatus::state)
        .containsExactly(State.OK, State.HUNG);
  }

  @Test
  void foldersThatAreAllSlowAtOnceAreKept() {
    monitor.useThoseThatWork();
    hanging.addAll(List.of(A, B));
    assertThat(tick(10 * DiskMonitor.MAX_SILENT_TICKS)).containsExactly(A, B);

    hanging.clear();
    stuckProbes.remove(0).run();
    assertThat(tick(2)).containsExactly(A, B);
    stuckProbes.remove(0).run();
    assertThat(tick(DiskMonitor.MAX_SILENT_TICKS)).containsExactly(A, B);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHungFolderThatNoOtherCanReplaceIsReportedAfterTwoMinutes(int folders) {
    listed = List.of(A, B).subList(0, folders);
    monitor.useThoseThatWork();
    tick(2 * DiskWatchdog.MAX_SILENT_TICKS);
    hanging.addAll(listed);

    tick(DiskWatchdog.MAX_SILENT_TICKS);
    assertThat(monitor.stuckFolder()).isEmpty();
    tick(1);
    assertThat(monitor.stuckFolder()).contains(A);
  }

  @Test
  void aFolderThatHasTakenThePlaceOfTheNodesOwnIsWatchedToo() {
    listed = List.of(A);
    monitor.useUntested();
    listed = List.of(B);
    assertThat(tick(2 * DiskWatchdog.MAX_SILENT_TICKS)).containsExactly(B);

    hanging.add(B);
    tick(DiskWatchdog.MAX_SILENT_TICKS + 1);

    assertThat(monitor.stuckFolder()).contains(B);
  }

  @Test
  void aHungFolderThatWasDroppedDoesNotStopItsNode() {
    monitor.useThoseThatWork();
    hanging.add(B);

    assertThat(tick(2 * DiskWatchdog.MAX_SILENT_TICKS)).containsExactly(A);
    assertThat(monitor.stuckFolder()).isEmpty();
  }

  @Test
  void aNodeStartsWithoutAFolderThatFailsAndNeverDropsItsLast() {
    failing.add(A);
    assertThat(monitor.useThoseThatWork()).containsExactly(B);

    failing.add(B);
    assertThat(tick(10)).containsExactly(B);
  }

  @Test
  void aNodeWithoutAnyFolderSaysWhatIsWrongWithEach() {
    failing.addAll(List.of(A, B));

    assertThatThrownBy(monitor::useThoseThatWork)
        .hasMessageContainingAll("/a has failed", "/b has failed");
  }

  private List<DataFolder> tick(int times) {
    for (int i = 1; i < times; i++) {
      monitor.tick();
    }
    return monitor.tick();
  }

  private void run(DataFolder folder, Runnable probe) {
    if (hanging.contains(folder)) {
      stuckProbes.add(probe);
    } else {
      probe.run();
    }
  }

  private List<DiskStatus> probe(DataFolder folder, boolean isFirst, boolean inUse)
      throws IOException {
    if (failing.contains(folder)) {
      throw new IOException("I/O error");
    }
    return List.of(new DiskStatus("" + folder.root(), State.OK, true, 1, 2, null));
  }
}
