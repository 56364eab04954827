package org.apache.spark.scheduler.carpool

import scala.util.{Try, Using}

import carpool.node.process.JavaEdition
import carpool.spark.common.Settings
import org.apache.spark.rpc.{RpcEndpoint, RpcEnv}
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.RegisterExecutor
import org.apache.spark.sql.SparkSession
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class RegistrationTest {
  @Test def anExecutorOnAnotherEditionOfJavaIsRefused(): Unit = {
    val driver = SparkSession
      .builder()
      .master(PinnedCluster.Master)
      .config(Settings.Local)
      .config(Settings.SecretKey, "secret")

    Using.resource(driver.getOrCreate()) { session =>
      val sc = session.sparkContext
      def register(id: String, java: String) = Try {
        val executor = new RpcEndpoint { override val rpcEnv: RpcEnv = sc.env.rpcEnv }
        val its = sc.env.rpcEnv.setupEndpoint(id, executor)
        val attributes = Map(PinnedBackend.JavaAttribute -> java)
        val request = RegisterExecutor(id, its, "host", 1, Map.empty, attributes, Map.empty, 0)
        sc.schedulerBackend.asInstanceOf[PinnedBackend].driverEndpoint.askSync[Boolean](request)
      }

      val refusal = register("1", "17 with the time zone rules 1999z").failed.get
      assertTrue(refusal.getCause.getMessage.contains("1999z"))
      assertTrue(register("2", JavaEdition.OWN).get)
      assertEquals(Seq("2"), sc.getExecutorIds())
    }
  }
}
