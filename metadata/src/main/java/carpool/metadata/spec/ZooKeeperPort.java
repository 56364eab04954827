package carpool.metadata.spec;

import java.net.InetSocketAddress;

/** A keeper's ports, at fixed offsets from its node's. All of them demand the pool's secret. */
public enum ZooKeeperPort {
  CLIENT(1),
  QUORUM(2),
  ELECTION(3),
  STATUS(4);

  private final int offset;

  ZooKeeperPort(int offset) {
    this.offset = offset;
  }

  int number(NodeSpec node) {
    return node.port() + offset;
  }

  public InetSocketAddress address(NodeSpec node) {
    return new InetSocketAddress(node.address(), number(node));
  }

  public String hostAndPort(NodeSpec node) {
    String host = node.address().contains(":") ? "[" + node.address() + "]" : node.address();
    return host + ":" + number(node);
  }
}
