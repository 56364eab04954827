"""FOLDER: parses times.csv in its reader and in a cast. The first run fails or awaits a cancel, and the second compares their sums."""

import json
import sys
import time
from pathlib import Path

from pyspark.sql import SparkSession

spark, folder = SparkSession.builder.getOrCreate(), Path(sys.argv[1])
frames = [spark.read.csv(f"{folder}/times.csv", f"seen {kind}") for kind in ("TIMESTAMP", "STRING")]
sums = [frame.selectExpr("sum(unix_seconds(timestamp(seen)))").collect()[0][0] for frame in frames]
earlier = folder / "sums.json"
if not earlier.exists():
    earlier.write_text(json.dumps(sums))
    if folder.name == "cancelled":
        time.sleep(600)
    raise RuntimeError("the first run fails")
print("later:", [now > then for now, then in zip(sums, json.loads(earlier.read_text()), strict=True)])
