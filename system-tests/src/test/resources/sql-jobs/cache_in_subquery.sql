CACHE TABLE picked AS SELECT x.id, y.s FROM t x JOIN t y ON x.id = 19999 - y.id LIMIT 1000;
SELECT count(*) AS same, max(s) IS NULL AS s FROM picked WHERE id IN (SELECT id FROM picked) AND id <= (SELECT max(id) FROM picked)
