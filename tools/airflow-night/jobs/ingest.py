"""Makes a day of scans, whose times depend on the submitter's zone, as ORC."""

import os
import sys

from pyspark.sql import SparkSession

lake, day = sys.argv[1:3]
spark = SparkSession.builder.getOrCreate()
spark.range(20_000).selectExpr(
    "id",
    f"id * id % {os.environ['DEPOTS']} AS depot",
    "id * 7919 % 30000 AS grams",
    f"timestampadd(SECOND, id * 4, timestamp'{day} 00:00:00') AS at",
).write.mode("overwrite").orc(f"{lake}/scans")
