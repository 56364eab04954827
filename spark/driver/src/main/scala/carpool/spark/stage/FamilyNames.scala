package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.index.Generations
import carpool.shuffle.retention.RunRetention
import carpool.spark.kept.{Family, NamedChunk}
import carpool.spark.stage.context.StageContext

/**
 * The names under which nodes keep a family's runs or results until those are next given up. A step
 * that gives some up for the same cause as the last one changes nothing. Each such step blocks.
 */
private final class FamilyNames private (
    podContext: StageContext,
    family: Digest,
    generations: Generations
) {
  val id: Digest = {
    val name = salted(family, generations.ofFamily.id)
    if (name == family) name else RunRetention.withTable(name, RunRetention.tableOf(family))
  }

  def of(chunks: IndexedSeq[NamedChunk]): IndexedSeq[NamedChunk] = {
    val byFolder = generations.byFolder.asScala
    chunks.map { chunk =>
      byFolder.get(chunk.folders).fold(chunk)(it => chunk.copy(name = salted(chunk.name, it.id)))
    }
  }

  def withoutAll(cause: String): FamilyNames = changed(_.withoutFamily(cause))

  /** Gives up every run that has one of the chunks that the stage reads. */
  def without(stage: Family, cause: String): FamilyNames =
    changed(_.withoutFolders(stage.chunks.map(it => Int.box(it.folders)).toSet.asJava, cause))

  private def changed(edit: Generations => Generations) = {
    val next = podContext.runGenerations.change(family.hex, edit(_), System.currentTimeMillis)
    new FamilyNames(podContext, family, next)
  }

  private def salted(name: Digest, generation: String): Digest =
    if (generation == Generations.FIRST) name
    else Digest.hasher.putDigest(name).putString(generation).finish
}

private object FamilyNames {

  /** Blocks. */
  def current(podContext: StageContext, family: Digest): FamilyNames =
    new FamilyNames(
      podContext,
      family,
      podContext.runGenerations.of(family.hex, System.currentTimeMillis)
    )

  /** Blocks. A job that may reuse nothing gives up the results that earlier jobs have left. */
  def ofResults(podContext: StageContext, options: KeptStage.Options)(family: Digest): Digest = {
    val names = current(podContext, family)
    (if (options.mayReuse) names else names.withoutAll(options.salt)).id
  }
}
