CACHE TABLE drawn AS SELECT x.id, rand(7) AS r, y.s FROM t x JOIN t y ON x.id = 19999 - y.id;
SET spark.sql.autoBroadcastJoinThreshold=-1;
SELECT count(*) AS same, max(b.s) AS s FROM drawn a JOIN drawn b ON a.r = b.r AND a.id = b.id
