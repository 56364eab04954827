package carpool.node.store;

import carpool.link.WireReader;
import carpool.link.WireWriter;

/** Consecutive frames of an upload that a holder has not received. */
public record Gap(int firstFrame, int frames) {
  static Gap read(WireReader in) {
    return new Gap(in.varint32(), in.varint32());
  }

  static void write(WireWriter out, Gap gap) {
    out.varint(gap.firstFrame).varint(gap.frames);
  }
}
