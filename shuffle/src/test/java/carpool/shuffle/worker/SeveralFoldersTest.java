package carpool.shuffle.worker;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.worker.storage.Bundle;
import carpool.shuffle.worker.storage.FolderSet;
import carpool.shuffle.worker.storage.Inbox;
import carpool.shuffle.worker.storage.InboxFiles;
import carpool.shuffle.worker.storage.OpenFiles;
import carpool.shuffle.worker.storage.Piece;
import carpool.shuffle.worker.storage.PieceBudget;
import carpool.shuffle.worker.storage.Region;
import carpool.shuffle.worker.storage.StageFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeveralFoldersTest {
  private static final int BUNDLE_BYTES = 9 << 20;

  @TempDir Path dir;

  @Test
  void foldersWithAmpleRoomGetEqualSharesAndOthersLessOrNone() {
    Map<String, Long> rooms =
        Map.of("huge", 8L << 40, "ample", 64L << 30, "low", 16L << 30, "full", 0L);
    var folders =
        new FolderSet(rooms.keySet().stream().map(Path::of).toList(), it -> rooms.get("" + it));

    assertThat(
            Stream.generate(() -> "" + folders.choose(1))
                .limit(90)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting())))
        .isEqualTo(Map.of("huge", 40L, "ample", 40L, "low", 10L));
    assertThat(List.of(folders.choose(1L << 40), folders.choose(1L << 50)))
        .containsOnly(Path.of("huge"));
  }

  @Test
  void anInboxIsStripedOverTheFoldersAndALostOneTakesOnlyItsOwnBundles() throws IOException {
    try (Inbox inbox = open(stageIn("a", "b", "c"))) {
      byte[] bytes = new byte[BUNDLE_BYTES];
      for (int input = 0; input < 6; input++) {
        Arrays.fill(bytes, (byte) input);
        Region region = inbox.allocate(bytes.length);
        region.write(0, bytes, bytes.length);
        Digest digest = Digest.of(bytes);
        var piece = new Piece(input, digest, Inbox.NAME, region.offset(), bytes.length, digest);
        inbox.admit(List.of(0), List.of(new Bundle(List.of(piece))));
      }
    }

    assertThat(intactInputsIn("c", "a", "b")).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
    assertThat(intactInputsIn("c", "b")).containsExactlyInAnyOrder(1, 2, 4, 5);
  }

  private List<Integer> intactInputsIn(String... folders) throws IOException {
    try (Inbox inbox = open(stageIn(folders));
        OpenFiles files = new OpenFiles()) {
      StageFolder asATaskSeesIt = stageIn(folders);
      assertThat(inbox.pieces()).allMatch(piece -> piece.isIntact(asATaskSeesIt, files));
      return inbox.pieces().map(Piece::input).toList();
    }
  }

  private StageFolder stageIn(String... folders) {
    return new StageFolder(
        new FolderSet(Stream.of(folders).map(dir::resolve).toList(), it -> 1L << 40), "stage");
  }

  private static Inbox open(StageFolder folder) throws IOException {
    Inbox inbox =
        new Inbox(new InboxFiles(folder, folder.recover()), new PieceBudget(0).new Account());
    inbox.recover();
    return inbox;
  }
}
