-- Writes TeraSort's records to ./data/records/: a random key of 10 bytes and a value of 90 that
-- does not compress. DuckDB SQL, with the variables of benchmarks/night/generate.sql.

SET threads = 1;  -- keeps the row order the same on every run

CREATE TEMP MACRO noise(i, salt) AS sha256(concat_ws('/', getvariable('seed'), i, salt));

-- Makes the folder data/, which the next statement would not.
COPY (SELECT 1 AS a, 1 AS b WHERE false) TO 'data' (FORMAT parquet, PARTITION_BY (a), OVERWRITE_OR_IGNORE);

COPY (
  SELECT unhex(noise(i, 0)[:20]) AS sort_key,
    unhex(noise(i, 1) || noise(i, 2) || noise(i, 3)[:52]) AS payload
  FROM range(getvariable('rows')) AS numbers(i)
) TO 'data/records' (FORMAT parquet, FILE_SIZE_BYTES '16MB', OVERWRITE);
