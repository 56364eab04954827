SET spark.sql.autoBroadcastJoinThreshold=-1;
SELECT /*+ SKEW */ count(*) AS n, sum(v.id) AS s FROM t JOIN v ON t.k + (SELECT max(z) FROM u) = v.id
