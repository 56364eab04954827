package carpool.spark.commit

import java.nio.file.{Path => LocalPath}

import javassist.CtConstructor
import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.hadoop.fs.{Path, RawLocalFileSystem}

/**
 * Makes the closing of a Hadoop file wait until it is on disk. Hadoop has no setting for that on
 * the client's side, and files such as Delta Lake's are opened by code that is not ours. The JVM
 * must have the agent of [[Interception]].
 */
object SyncOnClose {
  private val Self = getClass.getName.stripSuffix("$")

  /** As if each file were made with `CreateFlag.SYNC_BLOCK`. An `hsync` covers only the last block. */
  lazy val onHdfs: Unit = Interception.change(BytecodePatch.HdfsSync) {
    _.insertAfter("shouldSyncBlock = true;")
  }

  /** For an executor. In a program's own process, [[HadoopWrites]] syncs the local files. */
  lazy val inTasks: Unit = {
    onHdfs
    Interception.change(BytecodePatch.LocalFileSync) {
      case constructor: CtConstructor => constructor.insertAfter(s"$Self.opened($$0, $$1, $$2);")
      case close => close.insertAfter(s"$Self.closed($$0);")
    }
    Interception.change(BytecodePatch.LocalRenameSync) {
      _.insertAfter(s"if ($$_) $Self.renamed($$0, $$2);")
    }
  }

  private val openFiles =
    java.util.Collections.synchronizedMap(new java.util.WeakHashMap[AnyRef, LocalPath])

  /** For intercepted methods. */
  def opened(stream: AnyRef, fs: RawLocalFileSystem, file: Path): Unit =
    openFiles.put(stream, fs.pathToFile(file).toPath)

  /** For intercepted methods. */
  def closed(stream: AnyRef): Unit = Option(openFiles.remove(stream)).foreach { file =>
    LocalSync.tree(file)
    LocalSync.upwards(file.getParent)
  }

  /** For intercepted methods. */
  def renamed(fs: RawLocalFileSystem, to: Path): Unit =
    LocalSync.upwards(fs.pathToFile(to).toPath)
}
