package carpool.system.sqltests.stock;

import org.apache.spark.sql.classic.SparkSession;

/**
 * Spark with its default settings, but for the time zone and a number of partitions to suit tiny
 * tables.
 */
final class StockSession {
  static final int CORES = Math.min(6, Runtime.getRuntime().availableProcessors());

  private StockSession() {}

  static SparkSession start() {
    return SparkSession.builder()
        .master("local[" + CORES + "]")
        .config("spark.log.level", "OFF")
        .config("spark.ui.enabled", false)
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.sql.artifact.isolation.enabled", false)
        .config("spark.sql.session.timeZone", "UTC")
        .config("spark.sql.shuffle.partitions", 4)
        .getOrCreate();
  }
}
