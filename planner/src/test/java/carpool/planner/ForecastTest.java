package carpool.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import carpool.coding.Family;
import carpool.planner.Workload.Job;
import carpool.planner.Workload.Measured;
import carpool.planner.Workload.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shuffle of 40 GB in one pod of 40 equal nodes, so that each count can be done by hand. */
class ForecastTest {
  private static final long GB = 1_000_000_000;
  private static final long BYTES = 40 * GB;
  private static final int NODES = 40;
  private static final Network MULTICAST = new Network(1e7, true);

  /** It was measured in ordinary blocks, and takes about {@link #BYTES} with a codebook. */
  private static final Stage SCAN = new Stage("scan", List.of("logs"), 1.2 * BYTES, 100, true);

  /** A pair holds a tenth of the table. At r=1 even those rows are sent, to the partner. */
  @ParameterizedTest
  @CsvSource({
    // r, frames, sent from disk, cancelled, inboxes
    "4, 0.45, 0.9, 1.8, 1.8",
    "2, 0.45, 0.9, 0.9, 0.9",
    "1, 1, 1, 0, 2"
  })
  void aMirroredStageMovesWhatTheExchangeDoes(
      int r, double frames, double sent, double cancelled, double inboxes) {
    Plan.Night night = mirrored(r, MULTICAST, job("a", 0)).night();

    assertShare(night.computedShuffleBytes(), frames);
    assertShare(night.disk().get(DiskUse.SCAN).readBytes(), r);
    assertShare(night.disk().get(DiskUse.MAP_OUTPUT).writtenBytes(), r);
    assertShare(night.disk().get(DiskUse.SEND).readBytes(), sent);
    assertShare(night.disk().get(DiskUse.CANCEL).readBytes(), cancelled);
    assertShare(night.disk().get(DiskUse.INBOX).writtenBytes(), inboxes);
    assertShare(night.disk().get(DiskUse.VERIFY).readBytes(), inboxes);
    assertShare(night.disk().get(DiskUse.REDUCE).readBytes(), 1);
  }

  @Test
  void aLargeOutputsSecondCopyIsFreeOnlyIfThePartnerListened() {
    Job large = job("a", BYTES);

    assertShare(mirrored(4, MULTICAST, large).night().linkBytes(), 0.46);
    assertShare(mirrored(1, MULTICAST, large).night().linkBytes(), 1.02);
    assertThat(mirrored(2, MULTICAST, large).night().linkBytes()).isGreaterThan(BYTES * 9 / 10);
    assertShare(mirrored(4, MULTICAST, large).night().disk().get(DiskUse.REDUCE).readBytes(), 2);
  }

  @Test
  void autoMapsFourTimesOnlyForALargeOutput() {
    assertThat(mirrored(Setting.AUTO, MULTICAST, job("a", BYTES)).night().uncodedBytesByR())
        .containsOnlyKeys(4);
    assertThat(mirrored(Setting.AUTO, MULTICAST, job("a", 0)).night().uncodedBytesByR())
        .containsOnlyKeys(2);
  }

  @Test
  void aLoneStageAtRTwoHasOnlyHalfOfTheCores() {
    Plan.Night night = mirrored(2, MULTICAST, job("a", 0)).night();

    assertThat(night.busySeconds(Resource.CORES))
        .isCloseTo(night.cpuSeconds() / (4 * NODES / 2), withinPercentage(1));
  }

  @Test
  void aSharedScanIsSentOnceAndReadByEachJob() {
    Plan.Night night = mirrored(4, MULTICAST, job("a", 0), job("b", 0), job("c", 0)).night();

    assertShare(night.computedShuffleBytes(), 0.45);
    assertShare(night.disk().get(DiskUse.REDUCE).readBytes(), 3);
  }

  @Test
  void withoutMulticastEachOfAFramesFourReceiversIsSentItsOwn() {
    Plan.Night night = mirrored(4, new Network(1e7, false), job("a", BYTES)).night();

    assertShare(night.linkBytes(), 4 * 0.46);
    assertShare(night.linkBytesCountedOnce(), 0.46);
  }

  @Test
  void smallPacketsCostMoreHeaders() {
    long small = mirrored(4, new Network(1e7, true, true, 1500), job("a", 0)).night().linkBytes();

    assertThat((double) small / mirrored(4, MULTICAST, job("a", 0)).night().linkBytes())
        .isCloseTo(1.05, withinPercentage(1));
  }

  @Test
  void withoutSnoopingACardHearsTheWholeLink() {
    Plan.Night night = mirrored(4, new Network(1e7, true, false, 9000), job("a", 0)).night();

    assertThat(night.busySeconds(Resource.CARDS))
        .isCloseTo(night.linkBytes() / 1e8, withinPercentage(3));
  }

  @Test
  void disksServeOnlyTheReadsThatThePageCacheDoesNot() {
    Plan.Night night = mirrored(4, MULTICAST, job("a", 0)).night();
    Plan.DiskWork scan = night.disk().get(DiskUse.SCAN);

    double withScrubbing = 1 + 0.8 * Limits.SCRUB_BYTES_PER_SECOND_DURING_JOBS / 1e8;

    // The caches have 80 GB, for 160 GB of table, as much map output, and 72 GB of inboxes.
    assertThat((double) scan.cachedBytes() / scan.readBytes()).isBetween(0.19, 0.21);
    assertThat(night.busySeconds(Resource.DISKS))
        .isCloseTo(
            (night.diskBytes() / 1e8 + night.diskSeeks() / 100.0) / NODES * withScrubbing,
            withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"40, 0.95, 1.0", "150, 0.07, 0.1", "600, 0.02, 0.03"})
  void aCardOfAWidePodHearsFewOfItsFrames(int nodes, double least, double most) {
    Stage wide = new Stage("scan", List.of("logs"), 10 * BYTES, 100, true);
    Job job = new Job("a", List.of(wide), List.of(), 0, 1);
    Plan.Night night = mirrored(nodes, 8 * GB, 4, MULTICAST, job).night();

    assertThat(night.busySeconds(Resource.CARDS) * 1e8 / night.linkBytes()).isBetween(least, most);
  }

  @Test
  void partitionsThatOutgrowMemorySpill() {
    Stage huge = new Stage("scan", List.of("logs"), 100 * BYTES, 100, true);
    Job spilling = new Job("a", List.of(huge), List.of(), 0, 1, 0, BYTES, 1, 0, 0);

    assertShare(mirrored(4, MULTICAST, spilling).night().disk().get(DiskUse.SPILL).readBytes(), 1);
    assertShare(
        mirrored(4, MULTICAST, job("a", 0)).night().disk().get(DiskUse.SPILL).readBytes(), 0);
  }

  @Test
  void bothPartnersDivideAShareThatOutgrowsThePageCache() {
    Stage huge = new Stage("scan", List.of("logs"), 100 * BYTES, 100, true);
    Job job = new Job("a", List.of(huge), List.of(), 0, 1);
    Map<DiskUse, Plan.DiskWork> large = mirrored(4, MULTICAST, job).night().disk();
    Map<DiskUse, Plan.DiskWork> small = mirrored(4, MULTICAST, job("a", 0)).night().disk();

    assertShare(large.get(DiskUse.DIVIDE).writtenBytes(), 200);
    assertThat(large.get(DiskUse.REST_OF_SHARE).readBytes()).isLessThan(1_000);
    assertShare(small.get(DiskUse.DIVIDE).writtenBytes(), 0);
    assertShare(small.get(DiskUse.REST_OF_SHARE).readBytes(), 15);
  }

  @Test
  void aSortSpillsOnlyTheRunsThatItsMemoryCannotKeep() {
    Stage huge = new Stage("scan", List.of("logs"), 100 * BYTES, 100, true);
    // 800 partitions, each of whose tasks keeps 0.6 GB.
    for (long spill : List.of(400 * GB, 480 * GB + BYTES)) {
      Job job = new Job("a", List.of(huge), List.of(), 0, 1, spill, 0, 1, 0, 0);
      long written = mirrored(4, MULTICAST, job).night().disk().get(DiskUse.SPILL).writtenBytes();

      assertShare(written, spill > 480 * GB ? 1 : 0);
    }
  }

  @Test
  void aJobReadsOnlyItsOwnColumnsOfASharedScanThatIsDivided() {
    Stage huge = new Stage("scan", List.of("logs"), 100 * BYTES, 100, true);
    Job narrow = new Job("a", List.of(huge), List.of(), 0, 1, 0, 0, 0.25, 0, 0);
    Job wide = new Job("b", List.of(huge), List.of(), 0, 1, 0, 0, 1, 0, 0);

    assertShare(
        mirrored(4, MULTICAST, narrow, wide).night().disk().get(DiskUse.REDUCE).readBytes(), 125);
  }

  @Test
  void daemonsWithBuffersReadEachMapOutputOnceAndNoInbox() {
    Stage huge = new Stage("scan", List.of("logs"), 10 * SCAN.bytes(), 100, true);
    Job job = new Job("a", List.of(huge), List.of(), 0, 1);
    Map<DiskUse, Plan.DiskWork> disk = mirrored(NODES, 32 * GB, 4, MULTICAST, job).night().disk();

    assertShare(disk.get(DiskUse.SEND).readBytes() + disk.get(DiskUse.CANCEL).readBytes(), 40);
    assertThat(disk.get(DiskUse.VERIFY).readBytes()).isLessThan(1_000);
  }

  @Test
  void smallBlocksMakeRowsLarger() {
    double[] pairs = IntStream.range(0, 300).mapToDouble(pair -> 1.0 / 300).toArray();
    ShareModel shares = ShareModel.of(60e9, 44_850, 1_200, pairs, true, true);

    assertThat(shares.count()).isEqualTo(300);
    assertThat(shares.readers()).isCloseTo(4, withinPercentage(1));
    // The encoder made 30.2 bytes of these rows, and 23.5 in a small pod's blocks of 3,833.
    assertThat(shares.blockRows()).isBetween(200.0, 250.0);
    assertThat(23.5 * shares.growth(3_833)).isCloseTo(30.2, withinPercentage(5));
  }

  @Test
  void measuredBytesReplaceTheEstimateOnlyForTheirOwnPartitions() {
    long partitions = Limits.partitions(BYTES, 4 * NODES);

    assertShare(mapOutputBytes(new Measured(partitions, 3 * BYTES, 2.0 * BYTES, 0)), 2);
    assertShare(mapOutputBytes(new Measured(partitions, 3 * BYTES, null, 0)), 3);
    assertShare(mapOutputBytes(new Measured(partitions + 1, 3 * BYTES, null, 0)), 1);
  }

  @Test
  void aMeasuredSpillTakesTheDisksButNoMoreProcessorTime() {
    Plan.Night without = mirrored(1, MULTICAST, jobOf(SCAN, 0)).night();
    Plan.Night with = mirrored(1, MULTICAST, jobOf(SCAN, BYTES)).night();

    assertShare(with.disk().get(DiskUse.SPILL).writtenBytes(), 1);
    assertThat(with.cpuSeconds()).isEqualTo(without.cpuSeconds());
  }

  private static long mapOutputBytes(Measured measured) {
    Stage stage =
        new Stage(
            "scan",
            SCAN.tables(),
            SCAN.bytes(),
            100,
            true,
            SCAN.blockRows(),
            0,
            1,
            false,
            false,
            false,
            null,
            List.of(),
            measured);
    return mirrored(1, MULTICAST, jobOf(stage, 0))
        .night()
        .disk()
        .get(DiskUse.MAP_OUTPUT)
        .writtenBytes();
  }

  private static Job jobOf(Stage stage, long diskSpillBytes) {
    return new Job("a", List.of(stage), List.of(), 0, 100, 0, 0, 1, diskSpillBytes, 0);
  }

  private static void assertShare(long bytes, double share) {
    assertThat((double) bytes / BYTES).isBetween(share * 0.99, share * 1.04);
  }

  private static Job job(String name, long outputBytes) {
    return new Job(name, List.of(SCAN), List.of(), outputBytes, 100);
  }

  private static Plan mirrored(int coding, Network network, Job... jobs) {
    return mirrored(NODES, 8 * GB, coding, network, jobs);
  }

  private static Plan mirrored(
      int count, long memoryBytes, int coding, Network network, Job... jobs) {
    List<Machine> nodes = new ArrayList<>();
    for (int node = 0; node < count; node++) {
      nodes.add(
          new Machine("a", "host" + node, 4, memoryBytes, 1000 * GB, new Speeds(1e8, 100, 1e8)));
    }
    return Forecast.of(
        new Hardware(nodes, network, 4 * count, 1),
        new Workload(Map.of("logs", BYTES), List.of(jobs)),
        new int[count],
        new Setting(4, Family.MIRRORED, coding),
        Calibration.fitted());
  }
}
