-- Spark is wrong: here it takes NOT IN a list with a null for true, because 500 is never null.
-- SELECT id, NULL FROM v UNION ALL SELECT NULL, id FROM v
SELECT x.id, y.id AS j FROM v x FULL JOIN v y ON x.id = y.id + 1 AND 500 NOT IN (SELECT nullif(k, 2) FROM u)
