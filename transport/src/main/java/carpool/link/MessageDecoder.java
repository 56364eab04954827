package carpool.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Puts {@link Message}s together from their slices. It holds at most one that is unfinished. */
public final class MessageDecoder extends ByteToMessageDecoder {
  private static final Message.Kind[] KINDS = Message.Kind.values();

  private Message unfinished;
  private int filledBytes;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    try {
      if (in.getUnsignedByte(in.readerIndex()) == Message.NEXT_SLICE) {
        readNextSlice(in, out);
      } else if (in.readableBytes() >= Message.HEADER_BYTES) {
        readFirstSlice(in, out);
      }
    } catch (MalformedException e) {
      in.skipBytes(in.readableBytes());
      throw e;
    }
  }

  private void readFirstSlice(ByteBuf in, List<Object> out) {
    int kind = in.getUnsignedByte(in.readerIndex());
    int call = in.getInt(in.readerIndex() + 1);
    int length = in.getInt(in.readerIndex() + 5);
    if (kind >= KINDS.length || length < 0 || length > Calls.MAX_MESSAGE_BYTES) {
      throw new MalformedException("no message has kind " + kind + " and length " + length);
    }
    int sliceBytes = Math.min(length, Message.SLICE_BYTES);
    if (sliceBytes < length && unfinished != null) {
      throw new MalformedException("a long message began inside another");
    }
    if (in.readableBytes() < Message.HEADER_BYTES + sliceBytes) {
      return;
    }
    Message message = new Message(KINDS[kind], call, new byte[length]);
    in.skipBytes(Message.HEADER_BYTES).readBytes(message.body(), 0, sliceBytes);
    if (sliceBytes == length) {
      out.add(message);
    } else {
      unfinished = message;
      filledBytes = sliceBytes;
    }
  }

  private void readNextSlice(ByteBuf in, List<Object> out) {
    if (unfinished == null) {
      throw new MalformedException("a slice belongs to no message");
    }
    int sliceBytes = Math.min(unfinished.body().length - filledBytes, Message.SLICE_BYTES);
    if (in.readableBytes() < 1 + sliceBytes) {
      return;
    }
    in.skipBytes(1).readBytes(unfinished.body(), filledBytes, sliceBytes);
    filledBytes += sliceBytes;
    if (filledBytes == unfinished.body().length) {
      out.add(unfinished);
      unfinished = null;
    }
  }
}
