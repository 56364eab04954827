package carpool.spark.sim

import carpool.shuffle.worker.storage.Folders
import carpool.spark.scratch.Damage

/** @param strike is given a node other than the driver's and a time, and returns when it is over */
private final case class Fault(name: String)(val strike: (World, SimulatedNode, Long) => Unit)

private object Fault {
  val All: Seq[Fault] = Seq(
    crash("crash")(_ => ()),
    crash("power loss")(_.someFiles().foreach(Damage.Truncation.strike)),
    crash("wiped stages")(node => Folders.empty(node.spec.stages)),
    Fault("bit rot")((_, node, _) => node.someFiles().foreach(Damage.FlippedBit.strike)),
    lasting("full disk")((_, node, isOn) => node.isFull = isOn),
    lasting("frame loss")((world, _, isOn) => world.network.frameLoss = if (isOn) 0.3 else 0),
    lasting("partition")((world, node, isOn) =>
      world.network.cutOff = Set(node.spec.id).filter(_ => isOn)
    ),
    Fault("pause") { (world, node, millis) =>
      node.process.pausedUntilMillis = world.events.nowMillis + millis
      world.events.runFor(millis)
    },
    Fault("lost driver") { (world, _, millis) =>
      world.killDriver()
      world.events.runFor(millis)
      world.startDriver()
    },
    Fault("blackout") { (world, _, millis) =>
      world.killDriver()
      world.nodes.foreach(_.crash())
      world.events.runFor(millis)
      world.nodes.foreach(_.start())
      world.startDriver()
    }
  )

  private def crash(name: String)(harm: SimulatedNode => Unit) = Fault(name) {
    (world, node, millis) =>
      node.crash()
      harm(node)
      world.events.runFor(millis)
      node.start()
  }

  private def lasting(name: String)(set: (World, SimulatedNode, Boolean) => Unit) = Fault(name) {
    (world, node, millis) =>
      set(world, node, true)
      world.events.runFor(millis)
      set(world, node, false)
  }
}
