SET spark.sql.legacy.timeParserPolicy=LEGACY;
SET spark.sql.ansi.enabled=false;
SELECT id FROM t ORDER BY to_date(concat('2026-', k + 1, '-', z + 8), 'yyyy-MM-dd'), id
