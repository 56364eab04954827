package carpool.spark.shipped

import carpool.pool.UserError

/** Why a program failed on the node where its process ran, though it may not on another. */
final class NodeFault(message: String) extends UserError(message)
