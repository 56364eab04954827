package carpool.planner;

import carpool.coding.Member;
import carpool.coding.Pods;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The machines and their network.
 *
 * @param nodes by id
 * @param realCores how many cores the hosts have together, which may be fewer than their nodes
 *     claim
 * @param loaders how many clients load at once
 * @param coreSpeed of one core, where 1 is the speed of those on which the jobs were measured
 */
public record Hardware(
    List<Machine> nodes, Network network, int realCores, int loaders, double coreSpeed) {
  public Hardware(List<Machine> nodes, Network network, int realCores, int loaders) {
    this(nodes, network, realCores, loaders, 1);
  }

  public Hardware {
    nodes = List.copyOf(nodes);
  }

  /** The pod of each node, if pods span hosts. */
  public int[] divide(int pods) {
    List<Member> members = IntStream.range(0, nodes.size()).mapToObj(this::member).toList();
    return Pods.divide(members, id -> nodes.get(id).host(), pods, false);
  }

  Member member(int id) {
    return new Member(id, nodes.get(id).cores());
  }
}
