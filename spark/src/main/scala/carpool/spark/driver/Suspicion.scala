package carpool.spark.driver

import carpool.pool.Marks

/** What the drivers that died with a job say of it. */
private sealed abstract class Suspicion(val crashes: Int)

private object Suspicion {
  case object None extends Suspicion(0)

  /** It may have been a bystander. It runs beside no other suspect. */
  case object Slight extends Suspicion(1)

  /** It runs alone, so that the next death can be no other job's doing. */
  case object Grave extends Suspicion(2)

  case object Proven extends Suspicion(3)

  def MostCrashes: Int = Proven.crashes

  def after(strikes: Int): Suspicion =
    Seq(Proven, Grave, Slight).find(strikes >= _.crashes * Marks.CRASH).getOrElse(None)
}
