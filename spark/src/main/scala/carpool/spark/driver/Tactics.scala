package carpool.spark.driver

import carpool.exchange.driver.Seating

/**
 * How a stage is run. None of it can change the stage's bytes.
 *
 * @param priority for cores and for the link; lower goes first
 */
private final case class Tactics(priority: Int, seating: Seating.Policy, coding: Int)

/** The r that a stage runs at, and why if that is 1. */
private final case class Coding(r: Int, uncodedReason: Option[String])

private object Coding {
  def uncoded(reason: String): Coding = Coding(1, Some(reason))
}
