package carpool.shuffle.worker.rounds;

import carpool.coding.Group;
import carpool.link.MalformedException;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Participant;
import carpool.shuffle.worker.storage.FileReader;
import java.util.List;
import java.util.stream.Stream;

/** The passes of a round on this node. There is one, until the round is divided. Thread-safe. */
final class Passes {
  private record Division(PassSchedule schedule, List<Pass> passes) {}

  private final List<Participant> participants;
  private final FileReader disk;
  private volatile Division division;
  private boolean isDivided;

  Passes(List<Participant> participants, FileReader disk) {
    this.participants = participants;
    this.disk = disk;
    this.division = into(1);
  }

  private Division into(int count) {
    return new Division(
        new PassSchedule(participants, count),
        Stream.generate(() -> new Pass(disk)).limit(count).toList());
  }

  /** Only the first call changes anything. Later ones must agree with it. */
  synchronized void divide(int count) {
    Messages.below(participants.size(), count - 1);
    if (!isDivided) {
      division = into(count);
      isDivided = true;
    } else if (count != division.passes.size()) {
      throw new MalformedException("the round has another number of passes");
    }
  }

  synchronized boolean isDivided() {
    return isDivided;
  }

  List<Pass> all() {
    return division.passes;
  }

  Pass get(int number) {
    List<Pass> passes = division.passes;
    return passes.get(Messages.below(passes.size(), number));
  }

  Pass of(Group group) {
    Messages.below(participants.size(), group.member(0));
    Messages.below(participants.size(), group.member(group.size() - 1));
    Division now = division;
    return now.passes.get(now.schedule.passOf(group));
  }
}
