package carpool.spark.stream

import carpool.spark.stream.ShellParts.Part

/** Text to add to a shell command. Of those at the same place, the lowest `order` comes first. */
private[stream] final case class Insertion(at: Int, order: Int, text: String)

private[stream] object Insertion {

  /** @param number is higher than that of any part within this one */
  def around(part: Part, number: Int, wrapper: (String, String)): Seq[Insertion] =
    Seq(Insertion(part.start, -number, wrapper._1), Insertion(part.end, number, wrapper._2))
      .filter(_.text.nonEmpty)

  def applyAll(insertions: Seq[Insertion], command: String): String =
    insertions
      .sortBy(it => (it.at, it.order))
      .foldRight(new StringBuilder(command))((it, text) => text.insert(it.at, it.text))
      .toString
}
