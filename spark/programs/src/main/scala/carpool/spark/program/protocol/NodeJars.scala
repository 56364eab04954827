package carpool.spark.program.protocol

import java.nio.file.{FileVisitOption, Files, Path}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.common.Variable
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.worker.storage.Folders

/**
 * The jars that a program gets from `CARPOOL_CLASSPATH` on each node, because they are too large to
 * ship. The program's own node decides which they are. A task uses exactly those, in that order, and
 * fails if its node has no identical copy of one. So the node cannot change a result.
 */
final case class NodeJars(jars: Seq[NodeJars.Jar]) {

  /** This node's copies. Throws a [[StageFailure]] if one is missing or differs. */
  def locate(classPath: String = NodeJars.configured): Seq[Path] = {
    lazy val local = NodeJars.expand(classPath).filter(Files.exists(_))
    jars.map { jar =>
      val namesakes = local.filter(_.endsWith(jar.name))
      namesakes.find(NodeJars.digestOf(_) == jar.digest).getOrElse {
        val node = sys.props.getOrElse("carpool.site", "this machine")
        val problem = namesakes.headOption.fold(s"${jar.name} is missing on $node") { other =>
          s"$other on $node differs from the one that the program started with"
        }
        throw new StageFailure(
          FailureKind.JOB,
          s"$problem. Give every node the same jars in CARPOOL_CLASSPATH, which is '$classPath' there"
        )
      }
    }
  }
}

object NodeJars {
  final case class Jar(name: String, digest: Digest)

  /** Each file's digest, with the attributes that the file had when it was read. */
  private val digests = mutable.Map.empty[Path, (AnyRef, Digest)]

  /** All that this node has. */
  def ofThisNode(classPath: String = configured): NodeJars = NodeJars(
    expand(classPath).map { path =>
      if (!Files.isReadable(path))
        throw new NodeFault(
          s"the node's CARPOOL_CLASSPATH names $path, which is missing or unreadable"
        )
      Jar(s"${path.getFileName}", digestOf(path))
    }
  )

  private def configured: String = Variable.CARPOOL_CLASSPATH.valueIn(System.getenv).orElse("")

  /** As in Java, an entry is a jar, a folder of classes, or a wildcard for a folder's jars. */
  private def expand(classPath: String): Seq[Path] =
    classPath.split(':').toVector.filter(_.nonEmpty).map(Path.of(_).toAbsolutePath).flatMap {
      entry =>
        if (entry.endsWith("*") && Files.isDirectory(entry.getParent))
          Folders
            .list(entry.getParent)
            .asScala
            .filter(_.toString.toLowerCase.endsWith(".jar"))
            .sorted
        else Seq(entry)
    }

  private def digestOf(path: Path): Digest =
    if (Files.isDirectory(path)) {
      val files = Using.resource(Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        _.iterator.asScala.filter(Files.isRegularFile(_)).toVector.sorted
      }
      val hasher = Digest.hasher()
      files.foreach(file => hasher.putString(s"${path.relativize(file)}").putDigest(digestOf(file)))
      hasher.finish()
    } else
      synchronized {
        val attributes = Files.readAttributes(path, "unix:dev,ino,size,ctime")
        if (!digests.get(path).exists(_._1 == attributes))
          digests(path) = (attributes, Digest.of(path))
        digests(path)._2
      }
}
