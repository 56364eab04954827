package carpool.spark.lake

import org.junit.jupiter.api.Assertions.{assertFalse, assertTrue}
import org.junit.jupiter.api.Test

/** The names are those that stock Spark gave, for tables of each format, with buckets and without. */
class InsertedFileNamesTest {
  import UnregisteredFiles.isNamedAsByAnInsert

  private val start = "part-00000-5f0c2a1e-7b3d-4c58-9e46-0a1b2c3d4e5f"

  @Test def everyKindOfInsertIsKnown(): Unit = {
    val ends = Seq(".c000.csv", ".c000.snappy.parquet", ".c000", "-c000", "-c000.deflate")
    val bucketed = Seq(s"${start}_00001.c000.snappy.parquet", s"00001_0_${start}_00001.c000")
    for (name <- ends.map(start + _) ++ bucketed) assertTrue(isNamedAsByAnInsert(name), name)
  }

  @Test def aSaveToThePartitionsPathIsNoInsertAndNorIsAnotherToolsFile(): Unit = {
    val saved = Seq("-c000.csv", "-c000.csv.gz", "-c000.snappy.parquet", "-c000.txt").map(start + _)
    for (name <- saved ++ Seq("part-00000", "part-0.parquet", "data_0.parquet", "oslo.csv"))
      assertFalse(isNamedAsByAnInsert(name), name)
  }
}
