CACHE TABLE picked AS WITH p AS (SELECT x.id, y.s FROM t x JOIN t y ON x.id = 19999 - y.id LIMIT 1000) SELECT * FROM p;
SELECT count(*) > 0 AS some, count(*) <= 1000 AS few, max(b.s) IS NULL AS s FROM picked a LEFT JOIN picked b ON a.id = b.id
