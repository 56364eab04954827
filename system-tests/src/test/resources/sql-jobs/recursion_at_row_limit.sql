-- Both fail
SET spark.sql.cteRecursionRowLimit=5;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT * FROM r
