package carpool.shuffle.worker;

import carpool.coding.Split;
import carpool.coding.Xor;
import carpool.link.MalformedException;
import carpool.shuffle.protocol.Request;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One member's part in a group. The fitted split lays every unit along one tape. A member sends a
 * stretch of the tape: the XOR of all units but its own. A receiver has all units but its own on
 * disk, so XORing those in again leaves its own.
 */
final class CodedGroup {
  private final List<Integer> members;
  private final int self;
  private final List<Unit> units = new ArrayList<>();
  private final long[] unitBytes;
  private final Split split;

  /** Where this member's own unit goes, by each bundle's offset in the unit. */
  private final TreeMap<Long, Region> regions = new TreeMap<>();

  /** Throws if the node has lost an output that the group counts on. */
  CodedGroup(int node, Request.Group group, Map<Integer, List<Integer>> shares, StageStore store)
      throws IOException {
    this.members = group.members();
    this.self = members.indexOf(node);
    if (self < 0
        || members.size() < 2
        || group.units().get(self).size() != group.ownBundleBytes().size()) {
      throw new MalformedException("a group does not fit its member");
    }
    unitBytes = new long[members.size()];
    for (int member = 0; member < members.size(); member++) {
      Unit unit = new Unit();
      for (int input : member == self ? List.<Integer>of() : group.units().get(member)) {
        MapOutput output =
            store.newestOutput(input).orElseThrow(() -> new NoSuchFileException("map " + input));
        Bundle.appendTo(unit, store.folder(), output, share(shares, member));
      }
      units.add(unit);
      unitBytes[member] = unit.length();
    }
    for (int i = 0; i < group.ownBundleBytes().size(); i++) {
      long bytes = group.ownBundleBytes().get(i);
      int input = group.units().get(self).get(i);
      regions.put(unitBytes[self], store.expect(input, share(shares, self), bytes));
      unitBytes[self] += bytes;
    }
    split = Split.fit(unitBytes);
  }

  private List<Integer> share(Map<Integer, List<Integer>> shares, int member) {
    return shares.getOrDefault(members.get(member), List.of());
  }

  /** Where this member's stretch of the tape begins. */
  long start() {
    return split.start(self);
  }

  long end() {
    return split.end(self);
  }

  /** The members whose units reach into this one's stretch. */
  List<Integer> receivers() {
    return split.receivers(self).mapToObj(members::get).toList();
  }

  /** A part of this member's stretch. */
  byte[] encode(long tapeOffset, int length, OpenFiles files) throws IOException {
    byte[] coded = new byte[length];
    xorKnownUnits(self, tapeOffset, coded, files);
    return coded;
  }

  /** Cancels what this member knows, in place, and stores the rest unverified. */
  void receive(long tapeOffset, byte[] coded, OpenFiles files) throws IOException {
    int sender = 0;
    while (sender < members.size()
        && (tapeOffset < split.start(sender) || tapeOffset > split.end(sender) - coded.length)) {
      sender++;
    }
    if (sender == members.size() || sender == self || coded.length == 0) {
      throw new MalformedException("a frame lies outside the other members' stretches");
    }
    xorKnownUnits(sender, tapeOffset, coded, files);
    long offset = split.unitOffset(self, tapeOffset);
    long count = Math.min(coded.length, unitBytes[self] - offset);
    for (int done = 0; done < count; ) {
      Map.Entry<Long, Region> bundle = regions.floorEntry(offset + done);
      long within = offset + done - bundle.getKey();
      int step = (int) Math.min(count - done, bundle.getValue().length() - within);
      bundle.getValue().writeDecoded(within, coded, done, step);
      done += step;
    }
  }

  private void xorKnownUnits(int sender, long tapeOffset, byte[] target, OpenFiles files)
      throws IOException {
    byte[] known = new byte[target.length];
    for (int member = 0; member < members.size(); member++) {
      if (member != self && member != sender) {
        int count = units.get(member).read(files, split.unitOffset(member, tapeOffset), known);
        Xor.into(target, 0, known, 0, count);
      }
    }
  }
}
