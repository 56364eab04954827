SET spark.sql.legacy.timeParserPolicy=LEGACY;
SET spark.sql.ansi.enabled=false;
SELECT id, count(*) OVER (PARTITION BY to_date(concat('2026-', k + 1, '-', z + 8), 'yyyy-MM-dd')) AS c FROM t
