SET spark.sql.autoBroadcastJoinThreshold=-1;
CACHE TABLE c AS SELECT t.id FROM t JOIN v ON t.z = v.id LIMIT 100;
SELECT /*+ SKEW */ sum(id) = (SELECT sum(id) FROM c) AS same FROM c
