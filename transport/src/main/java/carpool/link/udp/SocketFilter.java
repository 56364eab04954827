package carpool.link.udp;

import carpool.link.Header;
import io.netty.channel.Channel;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Has the kernel drop the multicast frames that do not name a node, before they take room in its
 * socket or wake it. This is a classic BPF program (socket(7)) over the start of a {@link Header}.
 * It may let through a frame for others, but never drops one for this node.
 */
final class SocketFilter {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final int SOCK_FPROG_BYTES = 16;
  private static final int INSTRUCTION_BYTES = 8;

  private static final int LOAD_U8 = 0x30;
  private static final int LOAD_U16 = 0x28;
  private static final int JUMP_IF_GREATER = 0x25;
  private static final int JUMP_IF_EQUAL = 0x15;
  private static final int JUMP_IF_ANY_BIT = 0x45;
  private static final int KEEP_BYTES = 0x06;

  private static final int UDP_HEADER_BYTES = 8;
  private static final int LIST_INSTRUCTIONS = 2 * Header.USUAL_RECEIVERS + 1;
  private static final int INSTRUCTIONS = 2 + LIST_INSTRUCTIONS + 5 + 2;

  private SocketFilter() {}

  static void attach(Channel socket, int node) {
    ByteBuffer program = program(node);
    ByteBuffer descriptor = ByteBuffer.allocate(SOCK_FPROG_BYTES).order(ByteOrder.nativeOrder());
    descriptor.putShort(0, (short) INSTRUCTIONS).putLong(8, Buffer.memoryAddress(program));
    RawUnixChannelOption option =
        new RawUnixChannelOption(
            "SO_ATTACH_FILTER", SOL_SOCKET, SO_ATTACH_FILTER, SOCK_FPROG_BYTES);
    socket.config().setOption(option, descriptor);
    // The kernel has now copied the program, which only its address kept in use.
    Reference.reachabilityFence(program);
  }

  private static ByteBuffer program(int node) {
    ByteBuffer program =
        ByteBuffer.allocateDirect(INSTRUCTIONS * INSTRUCTION_BYTES).order(ByteOrder.nativeOrder());
    emit(program, LOAD_U8, 0, UDP_HEADER_BYTES);
    emit(program, JUMP_IF_EQUAL, LIST_INSTRUCTIONS, Header.CROWD);
    for (int i = 0; i < Header.USUAL_RECEIVERS; i++) {
      emit(program, LOAD_U16, 0, UDP_HEADER_BYTES + 1 + 2 * i);
      emit(program, JUMP_IF_EQUAL, distanceToAccept(program), node);
    }
    emit(program, KEEP_BYTES, 0, 0);

    // A crowd: the bitmap must reach the node's bit, and have it set.
    emit(program, LOAD_U16, 0, UDP_HEADER_BYTES + 1);
    emit(program, JUMP_IF_GREATER, 1, node / 8);
    emit(program, KEEP_BYTES, 0, 0);
    emit(program, LOAD_U8, 0, UDP_HEADER_BYTES + 3 + node / 8);
    emit(program, JUMP_IF_ANY_BIT, distanceToAccept(program), 1 << node % 8);
    emit(program, KEEP_BYTES, 0, 0);
    emit(program, KEEP_BYTES, 0, Integer.MAX_VALUE);
    return program.flip();
  }

  /** How many instructions lie between the one about to be emitted and the last. */
  private static int distanceToAccept(ByteBuffer program) {
    return program.remaining() / INSTRUCTION_BYTES - 2;
  }

  private static void emit(ByteBuffer program, int code, int skipIfTrue, int operand) {
    program.putShort((short) code).put((byte) skipIfTrue).put((byte) 0).putInt(operand);
  }
}
