CACHE TABLE edges AS SELECT id, int(id / 4) AS parent FROM (SELECT DISTINCT id FROM u) WHERE id > 0;
WITH RECURSIVE r(id, depth) AS (SELECT 0L, 0 UNION ALL SELECT e.id, depth + 1 FROM r JOIN edges e ON e.parent = r.id) SELECT depth, count(*) AS n FROM r GROUP BY depth
