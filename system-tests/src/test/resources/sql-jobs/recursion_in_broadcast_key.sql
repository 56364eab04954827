-- Spark is wrong: it builds the broadcast before the subquery has run, and fails.
-- SELECT id + 10 FROM v
SELECT /*+ BROADCAST(v) */ u.id FROM u JOIN v ON u.id = v.id + (WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 4) SELECT sum(n) FROM r)
