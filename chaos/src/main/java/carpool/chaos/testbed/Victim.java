package carpool.chaos.testbed;

import carpool.metadata.spec.NodeSpec;
import java.util.List;
import java.util.stream.Stream;

/**
 * @param nodes none for a client or a crew, and several for a pod, a rack or a pair
 * @param ports on the switch
 * @param roots the processes to strike
 * @param withChildren whether their descendants are struck too
 */
public record Victim(
    String name,
    List<NodeSpec> nodes,
    List<Integer> ports,
    List<ProcessHandle> roots,
    boolean withChildren) {
  public static Victim client(String name, int port, ProcessHandle process) {
    return new Victim(name, List.of(), List.of(port), List.of(process), true);
  }

  public static Victim crew(ProcessHandle process) {
    return new Victim("crew", List.of(), List.of(Testbed.CREW_PORT), List.of(process), false);
  }

  public static Victim on(
      String name, List<NodeSpec> nodes, List<ProcessHandle> roots, boolean whole) {
    return new Victim(name, nodes, nodes.stream().map(NodeSpec::id).toList(), roots, whole);
  }

  public boolean isAlive() {
    return roots.stream().allMatch(ProcessHandle::isAlive);
  }

  /** Those that exist now, parents first. */
  public List<ProcessHandle> processes() {
    Stream<ProcessHandle> children = roots.stream().flatMap(ProcessHandle::descendants);
    return Stream.concat(roots.stream(), withChildren ? children : Stream.empty()).toList();
  }
}
