package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.worker.Bundle;
import carpool.shuffle.worker.ShuffleWorker;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** Everything that a node's side of the exchange can be asked. Each may safely be asked twice. */
public sealed interface Request {
  byte[] encode();

  static Request decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    in.u8();
    int kind = in.u8();
    Request request =
        switch (kind) {
          case 0 -> new Ping(in.varint(), in.u8(), in.ints());
          case 1 -> new Adopt(in.digest(), in.varint32(), in.int64());
          case 2 -> new Survey(in.digest(), in.varint32());
          case 3 ->
              new Code(
                  in.digest(),
                  in.varint32(),
                  in.int64(),
                  in.list(Share::read),
                  in.list(Group::read),
                  in.bool());
          case 4 -> new Collect(in.digest(), in.int64(), in.ints(), in.list(Wanted::read));
          case 5 -> new Pull(in.digest(), in.ints(), in.list(Slice::read));
          case 6 -> new Locate(in.digest(), in.int64(), in.varint32());
          case 7 -> new Scrub(in.digest());
          case 8 -> new Drop(in.varint(), in.bool(), in.list(WireReader::digest));
          case 9 -> new Fill();
          case 10 -> new Probe(in.ints(), in.bool());
          case 11 ->
              new Read(
                  new SealedPartition(in.digest(), in.int64(), in.varint32(), in.digest()),
                  in.varint());
          case 12 ->
              new Confirm(
                  in.digest(), in.int64(), in.ints(), BitSet.valueOf(in.bytes()), in.digest());
          case 13 -> new Echo(in.bytes().length);
          case 14 -> new SpeedTest(in.ints(), in.varint32(), in.varint32());
          default -> throw new MalformedException("unknown exchange request " + kind);
        };
    in.end();
    return request;
  }

  private static WireWriter begin(int kind) {
    return new WireWriter().u8(ShuffleWorker.SERVICE).u8(kind);
  }

  /**
   * From the driver of this epoch. Answered with whether this daemon has heard from it before (a
   * restart can be quicker than the time between two pings), and with the bytes of all its frames
   * and pulls so far.
   *
   * @param excluded the nodes that the driver has given up on. Pulls from them fail at once.
   */
  record Ping(long epoch, int sources, List<Integer> excluded) implements Request {
    /** A node's own driver also says from how many {@code sources} it may pull at once. */
    public static final int MAX_SOURCES = 4;

    public Ping(long epoch) {
      this(epoch, MAX_SOURCES, List.of());
    }

    @Override
    public byte[] encode() {
      return begin(0).varint(epoch).u8(sources).ints(excluded).toBytes();
    }
  }

  /** From the node's executor: take the map output that it wrote under this ticket. */
  record Adopt(Digest stage, int input, long ticket) implements Request {
    @Override
    public byte[] encode() {
      return begin(1).digest(stage).varint(input).int64(ticket).toBytes();
    }
  }

  /** What is left of earlier attempts? Answered with a page of {@link RecoveryListing}. */
  record Survey(Digest stage, int firstInput) implements Request {
    @Override
    public byte[] encode() {
      return begin(2).digest(stage).varint(firstInput).toBytes();
    }
  }

  /**
   * Take part in these groups. Answered, once the node's frames have left, with their bytes and how
   * many of those were headers.
   *
   * @param wave the id that the groups' frames carry
   * @param forTwins whether the frames make an output's second copy, and so are counted as that
   */
  record Code(
      Digest stage,
      int priority,
      long wave,
      List<Share> shares,
      List<Group> groups,
      boolean forTwins)
      implements Request {
    @Override
    public byte[] encode() {
      return begin(3)
          .digest(stage)
          .varint(priority)
          .int64(wave)
          .list(shares, (out, share) -> share.write(out))
          .list(groups, (out, group) -> group.write(out))
          .bool(forTwins)
          .toBytes();
    }
  }

  /**
   * Make sure of a verified copy of each bundle, pulling whatever the frames did not bring.
   * Answered with {@link FetchResult}.
   *
   * @param session names the driver's set of accepted roots
   */
  record Collect(Digest stage, long session, List<Integer> partitions, List<Wanted> wanted)
      implements Request {
    @Override
    public byte[] encode() {
      return begin(4)
          .digest(stage)
          .int64(session)
          .ints(partitions)
          .list(wanted, (out, bundle) -> bundle.write(out))
          .toBytes();
    }
  }

  /**
   * The short form of a {@link Collect}, for bundles that the node should have already: from frames
   * or because it mapped them. Answered with whether all are there and verified.
   *
   * @param inputs never modified
   * @param roots the {@link #digest} of those inputs' accepted roots
   */
  record Confirm(Digest stage, long session, List<Integer> partitions, BitSet inputs, Digest roots)
      implements Request {
    public static Digest digest(Collection<Digest> rootsInInputOrder) {
      Digest.Hasher hasher = Digest.hasher();
      rootsInInputOrder.forEach(hasher::putDigest);
      return hasher.finish();
    }

    @Override
    public byte[] encode() {
      return begin(12)
          .digest(stage)
          .int64(session)
          .ints(partitions)
          .bytes(inputs.toByteArray())
          .digest(roots)
          .toBytes();
    }
  }

  /** From an owner. Answered with each slice's bytes, or none where the node lacks them. */
  record Pull(Digest stage, List<Integer> partitions, List<Slice> slices) implements Request {
    public static final int MAX_BYTES = 256 << 10;

    @Override
    public byte[] encode() {
      return begin(5)
          .digest(stage)
          .ints(partitions)
          .list(slices, (out, slice) -> slice.write(out))
          .toBytes();
    }
  }

  /** From the node's executor. Answered with the partition's pieces, in input order. */
  record Locate(Digest stage, long session, int partition) implements Request {
    @Override
    public byte[] encode() {
      return begin(6).digest(stage).int64(session).varint(partition).toBytes();
    }
  }

  /** From the node's executor, which met a damaged piece: find and forget all such. */
  record Scrub(Digest stage) implements Request {
    @Override
    public byte[] encode() {
      return begin(7).digest(stage).toBytes();
    }
  }

  /** Delete these stages, or all but these. Ignored once a later driver has been heard. */
  record Drop(long epoch, boolean allBut, List<Digest> stages) implements Request {
    @Override
    public byte[] encode() {
      return begin(8).varint(epoch).bool(allBut).list(stages, WireWriter::digest).toBytes();
    }
  }

  /** Answered with zeros, by which the driver measures the link. */
  record Fill() implements Request {
    public static final int BYTES = 48 << 10;

    @Override
    public byte[] encode() {
      return begin(9).toBytes();
    }
  }

  /**
   * Call these nodes. Answered with those that were silent.
   *
   * @param fullSize whether to send and ask for full-size packets, which a faulty link may drop
   *     while it passes small ones
   */
  record Probe(List<Integer> peers, boolean fullSize) implements Request {
    @Override
    public byte[] encode() {
      return begin(10).ints(peers).bool(fullSize).toBytes();
    }
  }

  /** Carries this many bytes, and is answered with as many. */
  record Echo(int bytes) implements Request {
    /** Fills a packet in each direction, even on a network with jumbo frames. */
    public static final Echo FULL_SIZE = new Echo(9_500);

    @Override
    public byte[] encode() {
      return begin(13).bytes(new byte[bytes]).toBytes();
    }
  }

  /**
   * Exchange this many bytes with each of the peers at the same time, and stop at the time limit.
   * Answered with a {@link Speed} for each peer.
   */
  record SpeedTest(List<Integer> peers, int bytes, int limitMillis) implements Request {
    @Override
    public byte[] encode() {
      return begin(14).ints(peers).varint(bytes).varint(limitMillis).toBytes();
    }
  }

  /** From the driver. Answered with a window of a partition that the node has collected. */
  record Read(SealedPartition sealed, long offset) implements Request {
    /** A shorter answer is the last. */
    public static final int WINDOW_BYTES = 4 << 20;

    @Override
    public byte[] encode() {
      return begin(11)
          .digest(sealed.stage())
          .int64(sealed.session())
          .varint(sealed.partition())
          .digest(sealed.seal())
          .varint(offset)
          .toBytes();
    }
  }

  /** The partitions that a node owns. */
  record Share(int node, List<Integer> partitions) {
    void write(WireWriter out) {
      out.varint(node).ints(partitions);
    }

    static Share read(WireReader in) {
      return new Share(in.varint32(), in.ints());
    }
  }

  /**
   * A group as one member is told of it.
   *
   * @param units for each member, the inputs whose bundles make its unit
   * @param ownBundleBytes the sizes of the bundles of this member's unit; it has the others on disk
   */
  record Group(
      int number, List<Integer> members, List<List<Integer>> units, List<Long> ownBundleBytes) {
    void write(WireWriter out) {
      out.varint(number).ints(members);
      units.forEach(out::ints);
      out.list(ownBundleBytes, WireWriter::varint);
    }

    static Group read(WireReader in) {
      int number = in.varint32();
      List<Integer> members = in.ints();
      List<List<Integer>> units = members.stream().map(member -> in.ints()).toList();
      return new Group(number, members, units, in.list(Bundle::readLength));
    }
  }

  /** A bundle of the output with the accepted root, and the nodes to try for it, in order. */
  record Wanted(int input, Digest root, long bytes, List<Integer> sources) {
    void write(WireWriter out) {
      out.varint(input).digest(root).varint(bytes).ints(sources);
    }

    static Wanted read(WireReader in) {
      return new Wanted(in.varint32(), in.digest(), Bundle.readLength(in), in.ints());
    }
  }

  /** A range of a bundle. */
  record Slice(int input, Digest root, long offset, int length) {
    void write(WireWriter out) {
      out.varint(input).digest(root).varint(offset).varint(length);
    }

    static Slice read(WireReader in) {
      return new Slice(in.varint32(), in.digest(), in.varint(), in.varint32());
    }
  }
}
