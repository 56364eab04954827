-- Spark is wrong: it builds the broadcast before the subquery has run, and fails.
-- SELECT id + (SELECT max(k) FROM v) + (SELECT max(z) FROM u), s FROM v
SELECT /*+ BROADCAST(v) */ u.id, v.s FROM u JOIN v ON u.id - (SELECT max(k) FROM v) = v.id + (SELECT max(z) FROM u)
