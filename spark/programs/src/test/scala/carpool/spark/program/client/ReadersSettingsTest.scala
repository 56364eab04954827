package carpool.spark.program.client

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.mapred.JobConf
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class ReadersSettingsTest {
  @Test def aCopyOfFilesIsNamedAfterTheHadoopSettingsOfItsReaderAlone(): Unit = {
    val conf = new JobConf
    conf.set("spark.app.id", "differs in each try")
    conf.set("hive.metastore.warehouse.dir", "differs in each try")
    assertEquals(Nil, FileTables.readersSettings(new Configuration(conf)))

    val chosen = Seq(
      "io.compression.codecs" -> "example.Codec",
      "mapreduce.input.linerecordreader.line.maxlength" -> "10",
      "orc.force.positional.evolution" -> "true"
    )
    for ((key, value) <- chosen) conf.set(key, value)
    assertEquals(chosen, FileTables.readersSettings(new Configuration(conf)))
  }
}
