package carpool.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.UnreachableException;
import carpool.metadata.spec.StoredFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandDownloadTest {
  private static final byte[] BYTES = {1, 2, 3};
  private static final StoredFile FILE =
      new StoredFile("part", Digest.of(BYTES), BYTES.length, 1, List.of(0, 1));

  @TempDir Path dir;

  private static CompletableFuture<byte[]> unreachable() {
    return CompletableFuture.failedFuture(new UnreachableException("no answer"));
  }

  @Test
  void aHolderThatComesBackAsTheOtherGoesIsAskedAgain() {
    AtomicBoolean firstIsBack = new AtomicBoolean();
    Calls calls =
        (node, request, meter) -> {
          if (node == 1) {
            firstIsBack.set(true);
          }
          return node == 0 && firstIsBack.get()
              ? CompletableFuture.completedFuture(BYTES)
              : unreachable();
        };

    new StoreClient(calls).downloadForCommand(FILE, dir.resolve("part"));

    assertThat(dir.resolve("part")).hasBinaryContent(BYTES);
  }

  @Test
  void holdersThatAreBothAwayForAFewTriesAreWaitedFor() {
    AtomicInteger asked = new AtomicInteger();
    Calls calls =
        (node, request, meter) ->
            asked.incrementAndGet() > 8 ? CompletableFuture.completedFuture(BYTES) : unreachable();

    new StoreClient(calls).downloadForCommand(FILE, dir.resolve("part"));

    assertThat(dir.resolve("part")).hasBinaryContent(BYTES);
  }

  @Test
  void holdersThatStayAwayFailTheCommand() {
    StoreClient store = new StoreClient((node, request, meter) -> unreachable());

    assertThatThrownBy(() -> store.downloadForCommand(FILE, dir.resolve("part")))
        .hasMessageContaining("no intact copy of part");
    assertThat(dir).isEmptyDirectory();
  }
}
