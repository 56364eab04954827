"""FILE: writes a Parquet file whose schema has a column that it lacks, with a default that is SQL."""

import json
import sys

import pyarrow
from pyarrow import parquet

default = {"EXISTS_DEFAULT": """xpath_string('<a/>', 'system-property("user.dir")')"""}
fields = [
    {"name": "id", "type": "long", "nullable": True, "metadata": {}},
    {"name": "found", "type": "string", "nullable": True, "metadata": default},
]
schema = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": fields})}
parquet.write_table(pyarrow.table({"id": [1]}, metadata=schema), sys.argv[1])
