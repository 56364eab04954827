package carpool.metadata.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LakeUseTest {
  private static final long DAY = 86_400_000;

  @Test
  void aCopyPaysOnceTwoQueriesHaveLatelyReadAsMuch() {
    LakeUse once = LakeUse.NONE.withRead(new LakeUse.Read("a", 100, 1, 0));

    assertThat(once.paysFor(100)).isFalse();
    assertThat(once.withRead(new LakeUse.Read("a", 100, 1, DAY)).paysFor(100)).isFalse();
    assertThat(once.withRead(new LakeUse.Read("b", 30, 1, DAY)).paysFor(130)).isTrue();
    assertThat(once.withRead(new LakeUse.Read("b", 30, 1, DAY)).paysFor(131)).isFalse();
    assertThat(once.withRead(new LakeUse.Read("b", 100, 1, 9 * DAY)).paysFor(100)).isFalse();
  }

  @Test
  void aTableThatIsRewrittenTwoNightsRunningIsLeftUntilItsFilesLast() {
    LakeUse second = night(night(LakeUse.NONE, 0, "a"), 1, "b");
    LakeUse third = night(second, 2, "c");

    assertThat(second.changesTooOften()).isFalse();
    assertThat(third.changesTooOften()).isTrue();
    assertThat(night(third, 3, "c").changesTooOften()).isTrue();
    assertThat(night(third, 4, "c").changesTooOften()).isFalse();
    assertThat(night(second, 8, "c").changesTooOften()).isFalse();
  }

  @Test
  void theRewritesOfOneRunCountAsOne() {
    LakeUse use = night(night(night(LakeUse.NONE, 0, "a"), 0, "b"), 0, "c");

    assertThat(use.changesTooOften()).isFalse();
  }

  @Test
  void aTableThatManyQueriesReadIsCopiedEachNight() {
    LakeUse use = night(night(LakeUse.NONE, 0, "a"), 1, "b");
    for (int query = 0; query < 8; query++) {
      use = use.withRead(new LakeUse.Read("q" + query, 50, 0.5, DAY));
    }

    assertThat(night(use, 2, "c").changesTooOften()).isFalse();
  }

  /** The table has only that file, which has no copy. */
  private static LakeUse night(LakeUse use, int day, String file) {
    return use.withFiles(Map.of(file, 100L), key -> !key.equals(file), false, "" + day, day * DAY);
  }
}
