"""QUERY OUT: saves a query of the table `parcels`, and then checks what must stay as it is in Spark."""

import sys

from pyspark.errors import ArithmeticException
from pyspark.sql import Observation, SparkSession, functions as F

query, out = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
spark.sql(query).write.mode("overwrite").parquet(out)

parcels = spark.table("parcels")
seen = Observation()
parcels.observe(seen, F.count("*").alias("rows")).groupBy(F.col("parcel") % 3).count().collect()
print(seen.get["rows"], "rows")

try:
    parcels.groupBy(1 / (F.col("id") - 7)).count().count()
except ArithmeticException as error:
    print(error.getCondition())
