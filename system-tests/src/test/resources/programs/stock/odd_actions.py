"""FOLDER: approximate actions read the cache, corrupt records are whole lines, and errors keep their classes."""

import logging
import pathlib
import random
import sys

from pyspark import TaskContext
from pyspark.errors import PySparkException
from pyspark.sql import DataFrame, SparkSession, functions as F

spark = SparkSession.builder.config("spark.shuffle.spill.numElementsForceSpillThreshold", 100).getOrCreate()
draws = spark.sparkContext.parallelize(range(100), 2).map(lambda _: random.randrange(10**9)).cache()
print(draws.sum() == draws.sumApprox(600_000), draws.countApprox(600_000))

widened = pathlib.Path(sys.argv[1], "widened.csv")
widened.write_text("1,oslo,\n2,bergen,late\n")
print(spark.read.csv(str(widened), "id INT, depot STRING, _corrupt_record STRING").collect())
print(spark.read.csv(str(widened), "id INT, depot STRING, bad STRING", columnNameOfCorruptRecord="bad").collect())

# Every partition's task has an id of its own, though small ones run together.
ids = spark.sparkContext.parallelize(range(24), 24).map(lambda _: (TaskContext.get().taskAttemptId(), 1))
print(ids.reduceByKey(max, 2).count())

# PySpark would log each error, with its time.
logging.disable()
for column in [F.expr("1 div id"), F.udf(lambda n: 1 / n)("id")]:
    try:
        spark.range(0, 1, 1, 1).select(column).collect()
    except PySparkException as failure:
        print(type(failure).__name__, failure.getCondition())
try:
    spark.range(0, 1, 1, 1).repartition(2, F.expr("1 div id")).collect()
except PySparkException as failure:
    print(type(failure).__name__, failure.getCondition())

# The first and last rows need only their own partitions, also of a cache.
print(spark.range(0, 9, 1, 9).selectExpr("8 div (8 - id)").offset(1).first())
print(spark.range(0, 9, 1, 9).selectExpr("8 div id").tail(1))
calls = spark.sparkContext.accumulator(0)


def counted(_):
    calls.add(1)
    return TaskContext.get().partitionId()


numbers = spark.sparkContext.parallelize(range(4), 4).map(counted).cache()
print(numbers.first(), calls.value, numbers.collect(), calls.value)
frame = spark.range(0, 4, 1, 4).select(F.udf(counted)("id"), F.spark_partition_id()).cache()
print(tuple(frame.tail(1)[0]), calls.value, [tuple(row) for row in frame.collect()], calls.value)

# Each folder's file keeps the order of its rows, although the writer's own sort spills.
days = spark.range(0, 900, 1, 1).selectExpr("nullif(string(id % 3), '2') AS day", "id")
days.sortWithinPartitions("day", "id").write.partitionBy("day").csv(sys.argv[1] + "/days")
for file in sorted(pathlib.Path(sys.argv[1]).glob("days/*/part-*")):
    ids = [int(line) for line in file.read_text().split()]
    print(file.parent.name, len(ids), ids == sorted(ids))

# Delta Lake's writer adds a sort by the folders after planning, unless it sees that the rows have
# that order, as it does in stock Spark. Nulls mix up Spark's sort as a spill does.
days = days.selectExpr("int(day) AS day", "id")
ordered = days.sortWithinPartitions("day", "id")
plan = ordered._jdf.queryExecution().executedPlan()
if plan.outputOrdering().isEmpty():
    by_day = days.sortWithinPartitions("day")._jdf.queryExecution().analyzed().order()
    plan = spark._jvm.org.apache.spark.sql.execution.SortExec(by_day, False, days._jdf.queryExecution().executedPlan(), 0)
written = spark._jsparkSession.internalCreateDataFrame(plan.execute(), days._jdf.schema(), False)
print(DataFrame(written, spark).collect() == ordered.collect())
