package org.apache.spark.scheduler.carpool

import org.apache.spark.SparkEnv
import org.apache.spark.storage.BlockManagerMessages.UpdateBlockInfo

/**
 * Keeps the driver from learning which pieces of broadcasts this executor has, so that no other asks
 * it for them. A program's executor can then listen on any port, even behind a firewall.
 */
private object UnlistedBroadcasts {
  def install(env: SparkEnv): Unit = BlockRequests.answerHere(env) {
    case news: UpdateBlockInfo if news.blockId.isBroadcast => true
  }
}
