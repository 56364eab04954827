"""FOLDER: writes a Delta table, deletes rows through deletion vectors, and prints what is left."""

import pathlib
import sys

from pyspark.sql import SparkSession

spark = (
    SparkSession.builder.config("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension")
    .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
    .config("spark.databricks.delta.snapshotPartitions", 1)
    .config("spark.databricks.delta.properties.defaults.enableDeletionVectors", "true")
    .getOrCreate()
)
folder = sys.argv[1]
# Enough tasks that every executor loads Delta's classes.
spark.range(100).repartition(12).write.format("delta").save(folder)
spark.sql(f"DELETE FROM spark_catalog.delta.`{folder}` WHERE id % 10 = 0")
assert list(pathlib.Path(folder).glob("deletion_vector_*"))
print(len(spark.read.format("delta").load(folder).collect()))
