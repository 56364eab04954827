package carpool.spark.night

import carpool.metadata.journal.CrashMarkers

/** What the drivers that died with a job say of it. */
private[spark] sealed abstract class CrashSuspicion(val crashes: Int)

private[spark] object CrashSuspicion {
  case object None extends CrashSuspicion(0)

  /** It may have been a bystander. It runs beside no other suspect. */
  case object Slight extends CrashSuspicion(1)

  /** It runs alone, so that the next death can be no other job's doing. */
  case object Grave extends CrashSuspicion(2)

  case object Proven extends CrashSuspicion(3)

  def MaxCrashes: Int = Proven.crashes

  def after(strikes: Int): CrashSuspicion =
    Seq(Proven, Grave, Slight).find(strikes >= _.crashes * CrashMarkers.CRASH).getOrElse(None)
}
