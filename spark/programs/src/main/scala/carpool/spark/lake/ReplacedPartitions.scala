package carpool.spark.lake

import carpool.spark.commit.WriteRecorder
import carpool.spark.program.compat.StagedCommitProtocol

/**
 * Guards the repeat of an overwrite whose rows say which partitions it replaces. No rule can tell from
 * the query whether a repeat will give the same ones: they may depend on the order of its input, and
 * that input may have changed. So each try records them before it commits, and commits only if it
 * replaces all that an earlier try may have replaced.
 */
private object ReplacedPartitions {

  /** The job's record must stay small, so more than this many are recorded as one digest. */
  private val MaxListed = 1000

  /** A repeat would have left these with the rows of an earlier try. */
  final class LeftOut(partitions: String)
      extends RuntimeException(
        s"an earlier try may have replaced $partitions, and this one would replace other partitions"
      )

  /** The option that has a script's write checked just before its commit. */
  def check(target: String): Option[(String, String)] =
    for (recorder <- WriteRecorder.current if recorder.statementMark.nonEmpty)
      yield StagedCommitProtocol.checkedBy(requireAndRecord(recorder, target, _))

  /**
   * The statement's confirmation forgets the record, and so does a try that knows of no effect.
   * A multi-insert has several writes, so the record names each one's target and try.
   *
   * @param target the table's name, or else the path
   * @param written the folders with new files, relative to the target
   */
  def requireAndRecord(recorder: WriteRecorder, target: String, written: Seq[String]): Unit = {
    val place = Script.digestOf(target).take(32) // A path may hold a password.
    val folders = written.filter(_.nonEmpty).sorted
    val digest = s"${folders.size} partitions (${Script.digestOf(folders.mkString("\n")).take(32)})"
    for (progress <- Option(recorder.state.script)) {
      val earlier = Memo.decode(progress.memos).collect {
        case Memo(at, Memo.Replaced, `place` +: mark +: partitions)
            if at == progress.confirmed && mark != recorder.fileMark =>
          partitions
      }
      val leftOut = earlier.flatten.distinct.diff(digest +: folders)
      if (leftOut.nonEmpty) throw new LeftOut(leftOut.take(5).mkString(", "))
      val listed = if (folders.size > MaxListed) Seq(digest) else folders
      Memo.add(recorder, Memo.Replaced, place +: recorder.fileMark +: listed)
    }
  }
}
