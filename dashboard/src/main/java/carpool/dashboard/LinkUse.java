package carpool.dashboard;

import carpool.link.WireReader;
import carpool.link.WireWriter;

/**
 * Bytes on the link, by what they were for.
 *
 * @param frames coded frames, with their repairs and acknowledgements
 * @param pulls map output that was fetched uncoded
 * @param copies of outputs, fetched or sent to twins, and of chunks that a node had to replace
 */
public record LinkUse(long frames, long pulls, long copies) {
  public static final LinkUse NONE = new LinkUse(0, 0, 0);

  public LinkUse plus(LinkUse other) {
    return new LinkUse(frames + other.frames, pulls + other.pulls, copies + other.copies);
  }

  /** Never negative, though a node that lost its disk counts from zero again. */
  LinkUse since(LinkUse earlier) {
    return new LinkUse(
        Math.max(0, frames - earlier.frames),
        Math.max(0, pulls - earlier.pulls),
        Math.max(0, copies - earlier.copies));
  }

  LinkUse times(double factor) {
    return new LinkUse(
        Math.round(frames * factor), Math.round(pulls * factor), Math.round(copies * factor));
  }

  void write(WireWriter out) {
    out.varint(frames).varint(pulls).varint(copies);
  }

  static LinkUse read(WireReader in) {
    return new LinkUse(in.varint(), in.varint(), in.varint());
  }
}
