package carpool.spark.driver

import carpool.spark.plan.Stage

/** Chooses each stage's r. */
private final class CodingPolicy(cluster: Cluster) {
  def choose(stage: Stage, inputs: StageInputs, forced: Int): Coding = {
    val copies = inputs.layouts.values.map(_.r).maxOption.getOrElse(1)
    if (inputs.layouts.isEmpty) Coding.uncoded("its input is not a table, so only one node has it")
    else if (stage.partitions == 1) Coding.uncoded("all its rows go to one node")
    else if (forced == 1) Coding.uncoded("--coding 1")
    else if (forced > 1) Coding(math.min(forced, copies), None)
    else if (!cluster.pool.spec.multicast) Coding.uncoded("this network has no multicast")
    else Coding(copies, None)
  }
}
