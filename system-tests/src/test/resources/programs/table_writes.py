"""FOLDER: writes to tables in unusual ways, and prints a line for what each case leaves."""

import os
import sys

from pyspark.sql import Observation, SparkSession, functions as F

spark = SparkSession.builder.getOrCreate()
sql = spark.sql
SESSION_MODE = "spark.sql.sources.partitionOverwriteMode"


def rows(frame):
    return " ".join(sorted(":".join(map(str, row)) for row in frame.collect())) or "none"


def outcome(action, reason):
    try:
        action()
        return "done"
    except Exception as error:
        return "refused" if reason in str(error) else str(error)[:500]


def show(case, *tables):
    print(f"{case}:", " | ".join(rows(spark.table(table)) for table in tables))


def days(name, clause="USING parquet"):
    sql(f"CREATE OR REPLACE TABLE {name} (id INT) {clause} PARTITIONED BY (day INT)")
    sql(f"INSERT INTO {name} VALUES (1, 1), (2, 2)")


def several_inserts():
    days("open")
    sql("CREATE TABLE archive (id INT, day INT)")
    keep, move = "INSERT OVERWRITE open SELECT * WHERE id = 1", "INSERT INTO archive SELECT * WHERE id = 2"
    for source in ["FROM open", "WITH c AS (SELECT * FROM open) FROM c"]:
        refusal = outcome(lambda: sql(f"{source} {keep} {move}"), "put the overwrite last")
        show(f"overwrite first, {refusal}", "open", "archive")
    sql(f"FROM open {move} {keep}")
    show("overwrite last", "open", "archive")
    sql("FROM open INSERT INTO open SELECT 5, 5 INSERT OVERWRITE archive SELECT *")
    show("append first", "open", "archive")
    sql("FROM archive INSERT OVERWRITE open PARTITION (day = 1) SELECT 7 INSERT OVERWRITE open PARTITION (day = 5) SELECT 8")
    show("two partitions", "open")
    earlier = "INSERT INTO archive SELECT 3, 3 INSERT OVERWRITE open PARTITION (day = 1) SELECT 3"
    failing = "INSERT INTO open SELECT int(raise_error(concat('no row ', id))), 3"
    show(f"last fails, {outcome(lambda: sql(f'FROM range(1) {earlier} {failing}'), 'no row 0')}", "open", "archive")
    export = f"INSERT OVERWRITE DIRECTORY '{sys.argv[1]}-export' USING parquet SELECT *"
    for inserts in [f"{move} {export}", f"{export} {move}", f"{keep} {export}", f"{export} {earlier}"]:
        show(f"mixed, {outcome(lambda: sql(f'FROM open {inserts}'), 'cannot commit together')}", "open", "archive")
    assert not os.path.exists(f"{sys.argv[1]}-export")
    sql(f"FROM open {export} {export.replace('-export', '-second')} WHERE id = 7")
    print("two exports:", " | ".join(rows(spark.read.parquet(sys.argv[1] + end)) for end in ["-export", "-second"]))
    days("split")
    sql(
        "FROM range(1) INSERT OVERWRITE split PARTITION (day = 1) SELECT 7 INSERT INTO split SELECT 8, 2 "
        "INSERT OVERWRITE split PARTITION (day = 2) SELECT 9"
    )
    show("one segment twice", "split")


def truncations() -> None:
    sql("CREATE TABLE scans (id INT) PARTITIONED BY (day INT, depot STRING)")
    sql("INSERT INTO scans VALUES (1, 1, 'a'), (2, 2, 'a')")
    for partition in ["day = 3, depot = 'a'", "day = 3", "DAY = 1, depot = 'a'"]:
        result = outcome(lambda: sql(f"TRUNCATE TABLE scans PARTITION ({partition})"), "PARTITIONS_NOT_FOUND")
        show(f"truncate {partition}, {result}", "scans")


def overwrite_modes():
    days("delimited", "ROW FORMAT DELIMITED NULL DEFINED AS ''")
    spark.conf.set("spark.sql.legacy.createHiveTableByDefault", "true")
    sql("CREATE TABLE by_default PARTITIONED BY (day) AS SELECT * FROM delimited")
    spark.conf.unset("spark.sql.legacy.createHiveTableByDefault")
    sql("FROM range(1) INSERT OVERWRITE delimited SELECT 9, 2 INSERT OVERWRITE by_default SELECT 9, 2")
    show("hive", "delimited", "by_default")

    days("opted")
    overwrite = "INSERT OVERWRITE opted WITH ({}) VALUES (9, 2)".format
    refusal = outcome(lambda: sql(overwrite("replaceWhere = 'day = 2'")), "no write option")
    sql(overwrite("PARTITIONOVERWRITEMODE = 'Dynamic'"))
    show(f"dynamic option, replaceWhere {refusal}", "opted")
    spark.conf.set(SESSION_MODE, "dynamic")
    sql(overwrite("partitionOverwriteMode = 'static'"))
    show("static option", "opted")


def dynamic_overwrites():
    sql("CREATE TABLE odd (id INT) PARTITIONED BY (depot STRING, day DATE)")
    values = "VALUES ({0}, string(X'4DFC'), DATE'1582-10-10'), ({0}, {1}, NULL)".format
    sql("INSERT INTO odd " + values(1, "NULL"))
    seen = Observation()
    fresh = sql(values(2, "'__HIVE_DEFAULT_PARTITION__'")).observe(seen, F.count("*").alias("rows"))
    fresh.write.insertInto("odd", overwrite=True)
    print("odd partitions:", rows(sql("SELECT id, hex(depot) FROM odd")))
    print("observed:", seen.get["rows"])

    for table, kind, one, other in [("zeros", "DOUBLE", "0.0", "-0.0"), ("letters", "STRING COLLATE UTF8_LCASE", "a", "A")]:
        sql(f"CREATE TABLE {table} (id INT) PARTITIONED BY (k {kind})")
        sql(f"INSERT INTO {table} VALUES (1, CAST('{one}' AS {kind})), (2, CAST('{other}' AS {kind}))")
        sql(f"INSERT OVERWRITE {table} VALUES (3, CAST('{one}' AS {kind}))")
        after_dynamic = rows(spark.table(table))
        sql(f"INSERT OVERWRITE {table} PARTITION (k = '{other}') VALUES (4)")
        print(f"{table}:", after_dynamic, "|", rows(spark.table(table)))


def column_names():
    spark.conf.set("spark.sql.caseSensitive", "true")
    frame = sql("SELECT 1 AS id, 2 AS ID")
    frame.write.partitionBy("id").saveAsTable("cases")
    frame.write.json(sys.argv[1])
    print("cases:", rows(sql("SELECT id, ID FROM cases")), "|", rows(spark.read.text(sys.argv[1])))
    frame.write.partitionBy("id").parquet(sys.argv[1] + "-folders")
    read = spark.read.json(sys.argv[1]), spark.read.parquet(sys.argv[1] + "-folders")
    print("cases read:", " | ".join(rows(files.select("id", "ID")) for files in read))
    spark.conf.unset("spark.sql.caseSensitive")

    def with_ids(*ids):
        return spark.range(1).select(*(F.lit(n).alias(name, metadata={"parquet.field.id": n}) for name, n in zip("ab", ids)))

    spark.conf.set("spark.sql.parquet.fieldId.read.enabled", "true")
    with_ids(1, 2).write.saveAsTable("field_ids")
    with_ids(2, 1).write.insertInto("field_ids")
    show("field ids", "field_ids")


def namesakes():
    changes = {
        "made again": ["DROP TABLE held", "CREATE TABLE held (id BIGINT)"],
        "replaced": ["REPLACE TABLE held (id BIGINT)"],
        "swapped": ["CREATE TABLE next (id BIGINT)", "ALTER TABLE held RENAME TO last", "ALTER TABLE next RENAME TO held"],
        "truncated": ["TRUNCATE TABLE held"],
    }
    sql("CREATE TABLE held (id BIGINT)")
    sql("CREATE TEMPORARY VIEW by_name AS SELECT * FROM held")
    for case, statements in changes.items():
        frame = spark.table("held").distinct().cache()
        for statement in statements:
            sql(statement)
        print(f"{case}:", outcome(frame.count, "make it again"))
    frame = spark.table("held")
    spark.range(2).write.saveAsTable("held", mode="overwrite")
    print("saved over:", rows(frame), "|", rows(spark.table("by_name")))


for cases in [several_inserts, truncations, overwrite_modes, dynamic_overwrites, column_names, namesakes]:
    cases()
