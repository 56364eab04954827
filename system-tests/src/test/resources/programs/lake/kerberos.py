"""STEP ARGUMENT...: one step of a job on the lake of tools/secure-lake. It prints its findings as NAME VALUE."""
import base64
import os
import sys
import time
from pathlib import Path

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
hadoop = spark._jvm.org.apache.hadoop  # type: ignore[union-attr]
files = hadoop.fs.FileSystem.get(spark._jsc.hadoopConfiguration())
me = spark.sql("SELECT current_user()").collect()[0][0]


def wait_for(file: str) -> None:
    while not os.path.exists(file):
        time.sleep(0.2)


def files_in(folder: str) -> list:
    listing, found = files.listFiles(hadoop.fs.Path(folder), True), []
    while listing.hasNext():
        found.append(listing.next())
    return found


def write(folder: str, mine: str, others: str) -> None:
    """Anyone may list what it writes, and only its user may read it. It goes on once the other job has got as far."""
    rows = spark.range(0, 40000, 1, 4).selectExpr("id % 100 AS parcel", "id", f"'{me}' AS owner")
    rows.write.parquet(f"{folder}/rows")
    Path(mine).touch()
    wait_for(others)
    spark.read.parquet(f"{folder}/rows").rdd.map(str).saveAsTextFile(f"{folder}/text")
    print("lines", spark.sparkContext.textFile(f"{folder}/text").count())
    print("owners", *sorted({file.getOwner() for file in files_in(folder)}))
    chmod(folder, "600")


def save(folder: str, *ways: str) -> None:
    """Each way is a format, or another thing that would make the pool keep the rows of a job without a principal."""
    rows = spark.range(0, 1000, 1, 2).selectExpr("id % 100 AS parcel", "id", f"'{me}' AS owner")
    for way in ways:
        if way == "single":
            rows.write.option("dfs.replication", "1").parquet(f"{folder}/{way}")
        elif way == "concurrent":
            spark.conf.set("spark.sql.maxConcurrentOutputFileWriters", 2)
            rows.write.parquet(f"{folder}/{way}")
            spark.conf.unset("spark.sql.maxConcurrentOutputFileWriters")
        elif way == "temporary":
            rows.write.parquet(f"file:{spark._jvm.System.getProperty('java.io.tmpdir')}/rows")  # type: ignore[union-attr]
        else:
            rows.write.format(way).option("rowTag", "row").save(f"{folder}/{way}")


def chmod(folder: str, mode: str) -> None:
    for file in files_in(folder):
        files.setPermission(file.getPath(), hadoop.fs.permission.FsPermission(mode))


def read(*sources: str) -> None:
    """Each is a path or a table's name."""
    for source in sources:
        try:
            rows = spark.read.parquet(source) if "/" in source else spark.table(source)
            ranked = rows.selectExpr("owner", "row_number() OVER (PARTITION BY parcel ORDER BY id) AS place")
            print(source, *ranked.selectExpr("max(owner)", "count(*)", "max(place)").collect()[0])
        except Exception as e:
            print(source, "denied" if "Permission denied" in str(e) else "unknown" if "NOT_FOUND" in str(e) else repr(e))


def outlast(folder: str, started: str, go: str) -> None:
    """A task waits, and only then writes."""
    def slowly(rows):
        Path(started).touch()
        while not os.path.exists(go):
            time.sleep(0.2)
        yield from rows
    spark.sparkContext.parallelize(range(100), 2).mapPartitions(slowly).saveAsTextFile(folder)
    print("lines", spark.sparkContext.textFile(folder).count())
    print("owners", *sorted({file.getOwner() for file in files_in(folder)}))


def names(folder: str) -> None:
    found = [it.getPath().toString() for pattern in ["*", "*/*"] for it in files.globStatus(hadoop.fs.Path(folder, pattern))]
    print("names", *found)
    print("staged", any(".carpool-staging" in name for name in found))


def tokens(file: str) -> None:
    """Writes the secret half of each, so that the check can look for it."""
    held = hadoop.security.UserGroupInformation.getCurrentUser().getTokens().toArray()
    Path(file).write_text("".join(f"{base64.b64encode(token.getPassword()).decode()}\n{token.encodeToUrlString()}\n" for token in held))
    print("kinds", *sorted(token.getKind().toString() for token in held))
    print("ticket", hadoop.security.UserGroupInformation.getCurrentUser().hasKerberosCredentials())


globals()[sys.argv[1]](*sys.argv[2:])
