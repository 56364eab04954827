package carpool.coding;

import java.util.List;

/** Two nodes, the partners, that store the same chunks. A mirrored layout treats them as one. */
public record Pair(Member first, Member second) {
  public Pair {
    if (first.node() == second.node()) {
      throw new IllegalArgumentException("node " + first.node() + " cannot be its own partner");
    }
  }

  public List<Member> members() {
    return List.of(first, second);
  }

  public List<Integer> nodes() {
    return List.of(first.node(), second.node());
  }

  /** The smaller partner's, because each partner must be able to do all of the pair's work. */
  public double capacity() {
    return Math.min(first.capacity(), second.capacity());
  }

  public boolean has(int node) {
    return first.node() == node || second.node() == node;
  }

  public Member partnerOf(int node) {
    if (!has(node)) {
      throw new IllegalArgumentException("node " + node + " is not in " + this);
    }
    return first.node() == node ? second : first;
  }

  /** The same pair with another node in the place of {@code node}. */
  public Pair replacing(int node, Member replacement) {
    Member partner = partnerOf(node);
    return partner == second ? new Pair(replacement, second) : new Pair(first, replacement);
  }
}
