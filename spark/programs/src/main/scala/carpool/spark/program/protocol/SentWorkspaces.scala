package carpool.spark.program.protocol

import carpool.link.Digest
import com.google.common.cache.CacheBuilder
import org.apache.spark.broadcast.Broadcast

/**
 * Chooses the workspace of each of a program's stages. A new workspace has new classes, whose static
 * fields are unset. So a stage gets that of the stage before it, unless a file has other contents.
 * Thread-safe.
 *
 * @param shippedNames those of the job's own files
 * @param keepsState whether a Spark context must keep its first workspace whatever changes. As on Spark,
 *   its tasks then see the settings and the jars that they saw first. Other files are written over.
 */
private final class SentWorkspaces(
    shippedNames: Set[String],
    keepsState: Boolean,
    sendWorkspace: StageSpec => Broadcast[Workspace],
    sendFiles: Map[String, Value] => Broadcast[Workspace.Added]
) {
  import SentWorkspaces._

  /** By context and settings. Executors drop a workspace once the driver has let go of it. */
  private val latest = CacheBuilder.newBuilder
    .concurrencyLevel(1)
    .maximumSize(MaxKept)
    .build[(String, Set[(String, String)]), Sent]()

  def of(spec: StageSpec): Sent = synchronized {
    val key = (spec.context, spec.settings.filterNot(_ => keepsState).toSet)
    val sent = Option(latest.getIfPresent(key))
      .flatMap(it =>
        if (keepsState) Some(updated(it, spec.addedFiles)) else extended(it, spec.addedFiles)
      )
      .getOrElse(Sent(sendWorkspace(spec), Vector.empty, versionsOf(spec.addedFiles)))
    latest.put(key, sent)
    sent
  }

  def clear(): Unit = latest.invalidateAll()

  private def updated(sent: Sent, files: Map[String, Value]): Sent = {
    val present = shippedNames ++ sent.versions.map(_._1)
    val changed = files.filterNot { case (name, value) =>
      sent.versions(name -> value.digests) || name.endsWith(".jar") && present(name)
    }
    val versions = sent.versions.filterNot(it => changed.contains(it._1)) ++ versionsOf(changed)
    if (changed.isEmpty) sent
    else Sent(sent.workspace, sent.additions :+ sendFiles(changed), versions)
  }

  private def extended(sent: Sent, files: Map[String, Value]): Option[Sent] = {
    val (versions, more) = (versionsOf(files), files -- sent.versions.map(_._1))
    if (versions.subsetOf(sent.versions)) Some(sent)
    else
      Option.when(sent.versions.subsetOf(versions) && !more.keys.exists(shippedNames)) {
        Sent(sent.workspace, sent.additions :+ sendFiles(more), versions)
      }
  }
}

private object SentWorkspaces {

  /** A notebook server has one for each session, and may run for days. */
  private val MaxKept = 16L

  /** The name and the digests of each added file. */
  type Versions = Set[(String, Seq[Digest])]

  final case class Sent(
      workspace: Broadcast[Workspace],
      additions: Vector[Broadcast[Workspace.Added]],
      versions: Versions
  )

  private def versionsOf(files: Map[String, Value]): Versions =
    files.view.mapValues(_.digests).toSet
}
