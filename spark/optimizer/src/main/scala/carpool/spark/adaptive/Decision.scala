package carpool.spark.adaptive

import scala.annotation.tailrec
import scala.util.{Failure, Success, Try}

import carpool.spark.plan.Stage

/**
 * A value that may depend on the rows of some small stages. It runs nothing itself, so a driver can
 * wait for the stages without holding a thread, and the reference can run them in turn.
 */
sealed trait Decision[+A] {
  import Decision._

  def flatMap[B](next: A => Decision[B]): Decision[B] = this match {
    case Made(value) => next(value)
    case Pending(stages, resume) => Pending(stages, resume(_).flatMap(next))
  }

  def map[B](change: A => B): Decision[B] = flatMap(value => Made(change(value)))

  /** None, with nothing more run, as soon as it asks for such a stage. */
  def unlessItRuns(isBarred: Stage => Boolean): Decision[Option[A]] = this match {
    case Made(value) => Made(Some(value))
    case Pending(stages, _) if stages.exists(isBarred) => Made(None)
    case Pending(stages, resume) => Pending(stages, resume(_).unlessItRuns(isBarred))
  }

  /** @param fetch runs a stage of one partition, and gives its blocks */
  @tailrec final def await(fetch: Stage => Array[Byte]): A = this match {
    case Made(value) => value
    case Pending(stages, resume) => resume(stages.map(fetch)).await(fetch)
  }
}

object Decision {
  final case class Made[+A](value: A) extends Decision[A]

  /** @param resume is given the blocks of each stage's one partition */
  final case class Pending[+A](stages: Seq[Stage], resume: Seq[Array[Byte]] => Decision[A])
      extends Decision[A]

  /**
   * Catches what is thrown while deciding. A stage that fails is not caught, since it runs outside the
   * decision. Otherwise a fault could choose the plan, and with it the job's bytes.
   */
  def attempt[A](decide: => Decision[A]): Decision[Try[A]] = Try(decide) match {
    case Success(Made(value)) => Made(Success(value))
    case Success(Pending(stages, resume)) => Pending(stages, blocks => attempt(resume(blocks)))
    case Failure(failure) => Made(Failure(failure))
  }

  /** The stages that these wait for are asked for together. */
  def all[A](decisions: Seq[Decision[A]]): Decision[Seq[A]] = {
    val waitedFor = decisions.map {
      case Pending(stages, _) => stages
      case Made(_) => Nil
    }
    if (waitedFor.forall(_.isEmpty)) Made(decisions.collect { case Made(value) => value })
    else {
      val starts = waitedFor.scanLeft(0)(_ + _.size)
      def resumed(blocks: Seq[Array[Byte]]) = decisions.zip(starts).map {
        case (Pending(stages, resume), start) => resume(blocks.slice(start, start + stages.size))
        case (made, _) => made
      }
      Pending(waitedFor.flatten, blocks => all(resumed(blocks)))
    }
  }
}
