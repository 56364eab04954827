CACHE TABLE picked AS SELECT x.id, y.s FROM t x JOIN t y ON x.id = 19999 - y.id LIMIT 1000;
CACHE TABLE fewer AS SELECT id FROM picked LIMIT 300;
CREATE TEMP VIEW above AS SELECT * FROM picked;
SELECT count(*) AS same, max(b.s) IS NULL AS s FROM fewer a JOIN above b ON a.id = b.id
