"""The columns that tables are made of, their values, and the files that tables are loaded from."""

import csv
import datetime
import decimal
import json
import urllib.parse
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.parquet as pq


@dataclass(frozen=True)
class Column:
    """`values` has pairs of an SQL literal and its Python value. `of_id` computes one from `id`."""

    type: str
    arrow: pa.DataType
    values: list
    of_id: str


def _strings(*texts):
    return [(f"'{text}'", text) for text in texts]


_DAYS = [datetime.date(2026, 3, day) for day in (1, 2, 3, 4)]
_TIMES = [datetime.datetime(2026, 3, 1, hour, 30, tzinfo=datetime.timezone.utc) for hour in (0, 23)]
_AMOUNTS = [decimal.Decimal(text) for text in ("0.00", "-1.25", "999.99")]

# A name has the same type in every table, so a query on one table can feed another. The doubles
# add up exactly in any order.
COLUMNS = {
    "id": Column("INT", pa.int32(), [(f"{i}", i) for i in range(40)], "CAST(id AS INT)"),
    "n": Column("BIGINT", pa.int64(), [(f"{n}L", n) for n in (2**40, 0, -7)], "id * 3L"),
    "s": Column("STRING", pa.string(), _strings("ant", "Bee", "c, d", "é"), "concat('s', id % 5)"),
    "d": Column("DOUBLE", pa.float64(), [(f"{d}D", d) for d in (0.5, -2.25, 1e6)], "id / 4D"),
    "ok": Column("BOOLEAN", pa.bool_(), [("true", True), ("false", False)], "id % 2 = 0"),
    "amount": Column(
        "DECIMAL(9,2)",
        pa.decimal128(9, 2),
        [(f"{amount}", amount) for amount in _AMOUNTS],
        "CAST(id * 1.5 AS DECIMAL(9,2))",
    ),
    "seen": Column(
        "TIMESTAMP",
        pa.timestamp("us", "UTC"),
        [(f"TIMESTAMP '{time}'", time) for time in _TIMES],
        "timestamp_seconds(1772000000 + id * 3600)",
    ),
    "tags": Column(
        "ARRAY<INT>",
        pa.list_(pa.int32()),
        [("array(1, NULL)", [1, None]), ("array(2)", [2])],
        "array(CAST(id AS INT))",
    ),
    "pos": Column(
        "STRUCT<x: INT, y: STRING>",
        pa.struct([("x", pa.int32()), ("y", pa.string())]),
        [("named_struct('x', 1, 'y', 'p')", {"x": 1, "y": "p"})],
        "named_struct('x', CAST(id AS INT), 'y', 'q')",
    ),
    "code": Column("VARCHAR(4)", pa.string(), _strings("a", "ab ", "abcd"), "concat('c', id % 9)"),
    "tag": Column("CHAR(3)", pa.string(), _strings("x", "xy", "xyz"), "concat('t', id % 3)"),
    "day": Column(
        "DATE",
        pa.date32(),
        [(f"DATE '{day}'", day) for day in _DAYS],
        "date_add(DATE '2026-03-01', CAST(id % 4 AS INT))",
    ),
    "hub": Column(
        "STRING",
        pa.string(),
        _strings("north", "North", "a b", "x/y=%"),
        "elt(CAST(id % 3 + 1 AS INT), 'north', 'a b', '')",
    ),
    "shift": Column("INT", pa.int32(), [(f"{i}", i) for i in (1, 2, 10)], "CAST(id % 3 AS INT)"),
}
PARTITION_COLUMNS = ["day", "hub", "shift"]
LENGTH_LIMITED = ["code", "tag"]
TEXT_COLUMNS = ["n", "s", "d", "ok"]
PARQUET_COLUMNS = TEXT_COLUMNS + ["amount", "seen", "tags", "pos"]


class SourceFolder:
    """Files to load, in a `key=value` folder for each of the `partitions` columns."""

    def __init__(self, path, format, columns, partitions):
        self.path = path
        self.format = format
        self.columns = columns
        self.partitions = partitions
        self.files = []

    def add_file(self, random):
        folder = self.path
        for name in self.partitions:
            value = random.choice(COLUMNS[name].values)[1]
            is_null = self.files and random.random() < 0.1
            text = "__HIVE_DEFAULT_PARTITION__" if is_null else urllib.parse.quote(f"{value}", " ")
            folder /= f"{name}={text}"
        folder.mkdir(parents=True, exist_ok=True)
        file = folder / f"part-{len(self.files)}.{self.format}"
        # The first row has no null and a long `n`, so that every file's types are inferred alike.
        first = {name: COLUMNS[name].values[0][1] for name in self.columns}
        self._write(file, [first] + [self._row(random) for _ in range(random.choice([1, 6, 80]))])
        self.files.append(file)
        return file

    def _row(self, random):
        def value(name):
            is_null = name != "id" and random.random() < 0.15
            return None if is_null else random.choice(COLUMNS[name].values)[1]

        return {name: value(name) for name in self.columns}

    def _write(self, file, rows):
        if self.format == "parquet":
            schema = pa.schema([(name, COLUMNS[name].arrow) for name in self.columns])
            pq.write_table(pa.Table.from_pylist(rows, schema), file)
            return
        with open(file, "w", encoding="utf-8", newline="") as out:
            if self.format == "json":
                out.writelines(json.dumps(row) + "\n" for row in rows)
            else:
                writer = csv.DictWriter(out, self.columns, lineterminator="\n")
                writer.writeheader()
                writer.writerows(rows)
