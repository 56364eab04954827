"""FILE: whatever a function could answer differently is computed again, as in Spark,
but only once within a query."""

import pathlib
import sys
import uuid

from pyspark import SparkContext
from pyspark.sql import SparkSession, functions as F

inbox = pathlib.Path(sys.argv[1])

for delivery in (10, 20):
    inbox.write_text(str(delivery))
    with SparkContext() as sc:
        pairs = sc.parallelize([0], 1).map(lambda _: ("total", int(inbox.read_text())))
        assert pairs.reduceByKey(max, 1).collect() == [("total", delivery)]

spark = SparkSession.builder.getOrCreate()
ids = "SELECT DISTINCT java_method('java.util.UUID', 'randomUUID') FROM range(0, 10, 1, 1)"
assert not set(spark.sql(ids).collect()) & set(spark.sql(ids).collect())

spark.udf.register("new_key", F.udf(lambda: uuid.uuid4().hex).asNondeterministic())
keyed = "WITH keyed AS (SELECT new_key() AS key FROM range(0, 10, 1, 1))"
assert spark.sql(f"{keyed} SELECT count(*) FROM keyed a JOIN keyed b USING (key)").first()[0] == 10
