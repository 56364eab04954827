package carpool.spark.plan

/** Small tables with nulls, ties, a hot key, nested values and rows that match nothing. */
private[spark] object ParcelTables {
  def loadInto(tables: ChunkedTables): Unit = {
    def load(name: String, rows: Int, chunks: Int, columns: String) =
      tables.load(name, _.sql(s"SELECT $columns FROM range(0, $rows, 1, $chunks)"))
    load(
      "scans",
      6000,
      7,
      """id, id DIV 3 * 2 + id % 2 AS event,
        |CASE WHEN id % 5 = 0 THEN 7 WHEN id % 97 != 0 THEN pmod(hash(id), 900) END AS parcel,
        |nullif(pmod(hash(id, 1), 40), 0) AS truck, timestamp_seconds(pmod(hash(id, 2), 9000)) AS at,
        |element_at(array('IN', 'OUT', 'SORT', 'LOST', NULL), pmod(hash(id, 3), 5) + 1) AS kind,
        |element_at(array(0D, -0D, double('NaN'), 1.5D, NULL), pmod(hash(id, 4), 5) + 1) AS weight,
        |IF(id % 11 = 0, NULL, sha1(string(id))) AS note, array(id, NULL) AS stops,
        |map('a', id) AS tags, CAST(id AS DECIMAL(30, 2)) AS price""".stripMargin
    )
    load(
      "parcels",
      800,
      3,
      "int(id) AS parcel, nullif(int(id % 60), 3) AS customer, md5(string(id)) AS label"
    )
    load("customers", 70, 2, "int(id % 50) AS customer, id AS since")
    load("pings", 3000, 4, "int(id % 45) AS truck, timestamp_seconds(id * 3) AS at, id AS speed")
  }

  /** So that joins are shuffled, although the tables are small. */
  val NoBroadcasts = "SET spark.sql.autoBroadcastJoinThreshold = -1;"
}
