package org.apache.spark.carpool

import java.io.{InputStream, OutputStream}

import carpool.spark.scratch.{CheckedInput, CheckedOutput}
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.SparkEnv
import org.apache.spark.serializer.SerializerManager
import org.apache.spark.storage.BlockId

/**
 * Checks the rows that wait on disk for a Python function's answers. Those are the one spill that
 * Spark does not pass through its codec: it only asks its `SerializerManager` to encrypt them.
 */
object CheckedRowQueues {

  /** Call it before a task runs a Python function. */
  def install(): Unit = synchronized {
    val env = SparkEnv.get
    if (!env.serializerManager.isInstanceOf[Manager] && !env.serializerManager.encryptionEnabled)
      FieldUtils.writeField(env, "serializerManager", new Manager(env, env.serializerManager), true)
  }

  private final class Manager(env: SparkEnv, stock: SerializerManager)
      extends SerializerManager(env.serializer, env.conf) {
    override def wrapForEncryption(in: InputStream): InputStream = new CheckedInput(in)
    override def wrapForEncryption(out: OutputStream): OutputStream = new CheckedOutput(out)

    // The block manager writes the other spills through the stock one, so these must match it.
    override def wrapStream(block: BlockId, in: InputStream): InputStream =
      stock.wrapStream(block, in)

    override def wrapStream(block: BlockId, out: OutputStream): OutputStream =
      stock.wrapStream(block, out)
  }
}
