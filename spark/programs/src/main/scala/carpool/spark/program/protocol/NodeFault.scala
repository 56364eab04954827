package carpool.spark.program.protocol

import carpool.metadata.common.UserError

/**
 * Why a program failed on the node where its process ran, though it may not on another.
 *
 * @param wasKilled whether a signal from outside ended it, which need not be the node's doing
 */
final class NodeFault(message: String, val wasKilled: Boolean = false) extends UserError(message)
