package carpool.planner;

import java.util.function.ToDoubleFunction;

/** What a pod's night costs, and how evenly its nodes bear that. */
interface PodLoad {
  PodNight night();

  Cost cost();

  /**
   * A measure of the cost, as large as if every node worked as hard as the busiest for its size.
   */
  double onBusiestNode(ToDoubleFunction<Cost> measure);
}
