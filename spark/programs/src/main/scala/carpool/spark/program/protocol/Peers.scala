package carpool.spark.program.protocol

import carpool.spark.plan.Stage
import carpool.spark.plan.portable.ForeseenScan

/** The scripts that one script may share shuffles with, itself included. Thread-safe. */
trait Peers {

  /** See the [[Request]]s of these names. */
  def nextToForesee(): Option[PeerScript]
  def foresaw(job: String, scans: Seq[ForeseenScan]): Unit
  def forecast(): Option[Seq[ForeseenScan]]

  /**
   * Keeps a stage that reads only a table until this job and those others have ended.
   *
   * @return the one object by which they all know it
   */
  def share(stage: Stage, jobs: Seq[String]): Stage
}

final case class PeerScript(job: String, file: String, sql: String)
