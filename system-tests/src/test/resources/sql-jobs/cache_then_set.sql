-- Refused: Move the SET before the CACHE TABLE
CACHE TABLE total AS SELECT sum(k) AS x FROM v;
SET spark.sql.mapKeyDedupPolicy=LAST_WIN;
SELECT * FROM total
