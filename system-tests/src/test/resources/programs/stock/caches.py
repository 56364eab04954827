"""FOLDER: a cached frame keeps its rows, whatever becomes of what it was made from."""

import pathlib
import sys
import uuid

from pyspark.sql import SparkSession, functions as F

spark = SparkSession.builder.config("spark.sql.shuffle.partitions", 2).getOrCreate()
new_id = F.udf(lambda: uuid.uuid4().hex).asNondeterministic()


def changed_by(step, frame):
    frame.cache()
    first = set(frame.select("token").collect())
    step()
    print(len(first), len(set(frame.select("token").collect()) - first))


parent = spark.range(0, 50, 1, 2).groupBy("id").count().cache()
parent.count()
changed_by(parent.unpersist, parent.withColumn("token", new_id()))

spark.range(0, 40, 1, 2).createOrReplaceTempView("open")
changed_by(lambda: spark.catalog.dropTempView("open"), spark.table("open").withColumn("token", new_id()))

spark.range(0, 30, 1, 2).createOrReplaceTempView("open")
replace = lambda: spark.range(1).createOrReplaceTempView("open")
changed_by(replace, spark.table("open").withColumn("token", new_id()))

delivery = pathlib.Path(sys.argv[1], "delivery.csv")
delivery.write_text("a\nb\n")
names = spark.read.csv(str(delivery), "name string")
changed_by(lambda: None, names.select(F.expr("hex(aes_encrypt(name, '0000111122223333')) AS token")))


def deliver_again():
    delivery.write_text("other\nrows\n")
    spark.conf.set("spark.sql.shuffle.partitions", 3)


changed_by(deliver_again, names.toDF("token"))
