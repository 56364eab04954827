"""A program's settings shape its shuffles."""

from pyspark.sql import SparkSession, Window, functions as F

spark = SparkSession.builder.getOrCreate()
spark.conf.set("spark.sql.legacy.timeParserPolicy", "LEGACY")
spark.conf.set("spark.sql.ansi.enabled", False)
spark.conf.set("spark.sql.shuffle.partitions", 3)
scans = spark.range(0, 2000, 1, 2).selectExpr("concat('2026-', id % 12 + 1, '-', id % 28 + 1) AS day")
days = spark.range(0, 365, 1, 2).selectExpr("date_add(DATE '2026-01-01', int(id)) AS date")
print(scans.join(days.hint("merge"), F.to_date("day", "yyyy-MM-dd") == F.col("date")).count())
in_order = [row.day for row in scans.orderBy(F.to_date("day", "yyyy-MM-dd")).collect()]
print(in_order[::100])

spark.range(0, 150_000, 1, 2).selectExpr("md5(string(id)) AS seal").write.saveAsTable("seals")
by_seal = spark.table("seals").orderBy("seal")
print(by_seal.rdd.getNumPartitions())
spark.conf.set("spark.sql.shuffle.partitions", 1)
print(by_seal.agg(F.count("*"), F.avg(F.length("seal"))).collect())
print(by_seal.select(F.row_number().over(Window.orderBy("seal")).alias("n")).agg(F.max("n")).collect())
