CREATE TEMP VIEW latest AS SELECT * FROM (SELECT x.k2, x.id, y.s, row_number() OVER (PARTITION BY x.k2 ORDER BY x.z) r FROM t x JOIN t y ON x.id = 19999 - y.id) WHERE r = 1;
CACHE LAZY TABLE latest;
SELECT count(*) same, max(b.s) IS NULL s FROM latest a JOIN latest b ON a.id = b.id
