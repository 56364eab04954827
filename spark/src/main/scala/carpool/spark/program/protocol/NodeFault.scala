package carpool.spark.program.protocol

import carpool.metadata.common.UserError

/** Why a program failed on the node where its process ran, though it may not on another. */
final class NodeFault(message: String) extends UserError(message)
