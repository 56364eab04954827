package carpool.shuffle.worker.rounds;

import carpool.link.RefusedException;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.ReadUnits;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.UnitRange;
import carpool.shuffle.worker.storage.Bundle;
import carpool.shuffle.worker.storage.OpenFiles;
import carpool.shuffle.worker.storage.Region;
import carpool.shuffle.worker.storage.StageStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Ends a pass for an owner. It fetches the gaps in its units, uncoded, from the other members of
 * each group, and then cuts the units into bundles for the inbox. Whatever this leaves missing or
 * wrong is fetched later, bundle by bundle, by a {@link BundleFetcher}.
 */
final class UnitRepairer {
  /** The inbox's log is appended to for this many bundles at a time. */
  private static final int BUNDLES_AT_ONCE = 1024;

  private record Incomplete(CodedGroup group, List<Integer> sources) {}

  private final int node;
  private final OpenRound round;
  private final RoundMember owner;
  private final StageStore store;
  private final GapFetcher<UnitRange> fetcher;

  UnitRepairer(int node, OpenRound round, RoundMember owner, StageStore store, PullQueue pulls) {
    this.node = node;
    this.round = round;
    this.owner = owner;
    this.store = store;
    ReadUnits read =
        ReadUnits.newBuilder().setRound(round.getRound()).setOwner(owner.number()).build();
    this.fetcher =
        new GapFetcher<>(
            pulls,
            ranges -> Messages.request().setReadUnits(read.toBuilder().addAllRanges(ranges)));
  }

  /**
   * @param excluded nodes that are known not to answer
   */
  CompletableFuture<RoundFinished> run(Pass pass, List<Integer> excluded) {
    List<CodedGroup> groups = owner.refuseFrames(pass);
    List<Incomplete> incomplete = new ArrayList<>();
    for (CodedGroup group : groups) {
      if (hasRoomFor(group) && !group.region.isComplete()) {
        List<Integer> sources = sourcesOf(group);
        sources.removeAll(excluded);
        incomplete.add(new Incomplete(group, sources));
      }
    }
    return repair(incomplete)
        .thenApply(
            ignored ->
                RoundFinished.newBuilder()
                    .setInputs(Messages.bytes(admit(groups)))
                    .setRepairs(
                        fetcher.result().setPulls(incomplete.size()).setRepairs(incomplete.size()))
                    .build());
  }

  private boolean hasRoomFor(CodedGroup group) {
    try {
      owner.regionOf(group);
      return true;
    } catch (IOException | RefusedException e) {
      // Fetching the bundles will meet the same trouble, and report it to the coordinator.
      return false;
    }
  }

  /** Turned so that different owners start at different nodes. */
  private List<Integer> sourcesOf(CodedGroup group) {
    List<Integer> sources = new ArrayList<>();
    for (int member : group.group.members()) {
      if (member != owner.number()) {
        sources.addAll(round.getParticipants(member).getNodesList());
      }
    }
    Collections.rotate(sources, node);
    return sources;
  }

  private CompletableFuture<Void> repair(List<Incomplete> units) {
    List<Incomplete> asked = new ArrayList<>();
    for (Incomplete unit : units) {
      unit.sources.removeIf(fetcher::hasFailed);
      if (!unit.group.region.isComplete() && !unit.sources.isEmpty()) {
        asked.add(unit);
        fetcher.want(
            unit.sources.remove(0),
            unit.group.region,
            gap ->
                UnitRange.newBuilder()
                    .addAllMembers(unit.group.group.members())
                    .setOffset(gap.offset())
                    .setLength(gap.length())
                    .build());
      }
    }
    return asked.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : fetcher.fetch().thenCompose(ignored -> repair(asked));
  }

  /**
   * Gives the inbox every bundle that is whole, under the checksum that it implies, and returns
   * their inputs. A damaged bundle implies a checksum that no output has, so nobody will read it.
   */
  private BitSet admit(List<CodedGroup> groups) {
    List<Integer> partitions = owner.partitionsOf(owner.number());
    Map<Boolean, List<Region>> byIsBuffered =
        groups.stream()
            .map(group -> group.region)
            .filter(region -> region != null)
            .sorted(Comparator.comparingLong(Region::offset))
            .collect(Collectors.partitioningBy(region -> region.buffer().isPresent()));
    List<Region> buffered = byIsBuffered.get(true);
    BitSet inputs = new BitSet();
    try (OpenFiles files = new OpenFiles()) {
      List<Bundle> bundles = cut(byIsBuffered.get(false), files);
      if (!buffered.isEmpty()) {
        bundles.addAll(store.inbox().append(buffered.get(0).source(files), cut(buffered, files)));
      }
      for (int at = 0; at < bundles.size(); at += BUNDLES_AT_ONCE) {
        int end = Math.min(bundles.size(), at + BUNDLES_AT_ONCE);
        store.inbox().admit(partitions, bundles.subList(at, end));
      }
      bundles.forEach(bundle -> inputs.set(bundle.input()));
    } catch (RefusedException e) {
      // Fetching the bundles will meet the same lack of room, and report it to the coordinator.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return inputs;
  }

  /** Hashes the bundles of each unit, up to its first gap. */
  private List<Bundle> cut(List<Region> units, OpenFiles files) {
    List<Integer> partitions = owner.partitionsOf(owner.number());
    List<Bundle> bundles = new ArrayList<>();
    for (Region unit : units) {
      long limit = unit.offset() + unit.completeBytes();
      for (long at = unit.offset(); at < limit; ) {
        Optional<Bundle> bundle =
            Bundle.read(unit.source(files), at, limit, partitions)
                .filter(found -> found.input() < round.getInputCount());
        bundle.ifPresent(bundles::add);
        at = bundle.map(Bundle::end).orElse(limit);
      }
    }
    return bundles;
  }
}
