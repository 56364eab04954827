package carpool.spark.program.client

import java.lang.ref.Reference

import scala.collection.immutable.BitSet
import scala.collection.mutable

import carpool.metadata.catalog.Table
import carpool.spark.plan.Snapshot
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class FileCopiesTest {
  @Test def aServerDropsOnlyTheEarlierVersionsThatNoPlanReads(): Unit = {
    val copies = new FileCopies(keepsAll = false)
    val stillRead = load(copies, "monday").only(BitSet.empty)
    Seq("tuesday", "wednesday").foreach(load(copies, _))

    assertEquals(Seq("tuesday"), dropped(copies))
    Reference.reachabilityFence(stillRead)
  }

  @Test def aJobKeepsThemAllForItsReference(): Unit = {
    val copies = new FileCopies(keepsAll = true)
    Seq("monday", "tuesday").foreach(load(copies, _))

    assertEquals(Nil, dropped(copies))
  }

  private def load(copies: FileCopies, name: String): Snapshot = {
    def table = new Table(name, StructType.fromDDL("n INT").json, java.util.List.of())
    copies.getOrLoad(name, "rates.csv")(Some(new Snapshot(table))).get
  }

  private def dropped(copies: FileCopies): Seq[String] = {
    val names = mutable.Buffer.empty[String]
    copies.dropUnreachable(names += _)
    names.toSeq
  }
}
