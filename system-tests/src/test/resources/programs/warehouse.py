"""What a script from a Hive warehouse does. Its Hadoop settings have the mount table `warehouse`."""

from pyspark.sql import SparkSession, functions as F

spark = SparkSession.builder.enableHiveSupport().getOrCreate()


def rows(query):
    return sorted(tuple(row) for row in spark.sql(query).collect())


spark.sql("CREATE DATABASE sales")
spark.sql("USE sales")
spark.sql("CREATE TABLE orders (id INT) PARTITIONED BY (day STRING)")
spark.sql("CREATE TEMPORARY VIEW everything AS SELECT * FROM orders")
spark.sql("INSERT INTO orders VALUES (1, 'mon'), (2, 'tue'), (3, NULL)")
spark.sql("INSERT OVERWRITE orders PARTITION (day = 'mon') VALUES (4)")
spark.sql("SET spark.sql.sources.partitionOverwriteMode = dynamic")
spark.sql("INSERT OVERWRITE orders VALUES (5, 'tue'), (6, 'wed')")
assert rows("SELECT * FROM everything") == [(3, None), (4, "mon"), (5, "tue"), (6, "wed")]


@F.udtf(returnType="orders INT")
class Count:
    orders = 0

    def eval(self, _):
        self.orders += 1

    def terminate(self):
        yield (self.orders,)


spark.udtf.register("count_each", Count)
assert rows("SELECT * FROM count_each(TABLE(SELECT * FROM range(4) WHERE id < 0) WITH SINGLE PARTITION)") == []
spark.sql("ALTER TABLE orders RENAME TO archive")
counts = spark.sql("SELECT * FROM count_each(TABLE(sales.archive) PARTITION BY day)")
counts.write.parquet("viewfs://warehouse/out/counts")
assert rows("SELECT * FROM parquet.`viewfs://warehouse/out/counts`") == [(1,)] * 4
