SET spark.sql.legacy.timeParserPolicy=LEGACY;
SET spark.sql.ansi.enabled=false;
SELECT /*+ MERGE(d) */ count(*) AS c
FROM (SELECT concat('2026-', k + 1, '-', z + 8) AS day FROM t) s
JOIN (SELECT date_add(DATE '2026-01-01', id::INT) AS dt FROM u) d ON to_date(s.day, 'yyyy-MM-dd') = d.dt
