package carpool.pool;

import java.net.InetSocketAddress;

/** A keeper's ports, at fixed offsets from its node's. All of them demand the pool's secret. */
enum KeeperPort {
  CLIENT(1),
  QUORUM(2),
  ELECTION(3),
  STATUS(4);

  private final int offset;

  KeeperPort(int offset) {
    this.offset = offset;
  }

  int number(NodeSpec node) {
    return node.port() + offset;
  }

  InetSocketAddress address(NodeSpec node) {
    return new InetSocketAddress(node.address(), number(node));
  }

  String hostAndPort(NodeSpec node) {
    String host = node.address().contains(":") ? "[" + node.address() + "]" : node.address();
    return host + ":" + number(node);
  }
}
