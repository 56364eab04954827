SET spark.sql.ansi.enabled=false;
CREATE TEMP VIEW lenient AS SELECT id, id / (k - k) AS q, int(s) AS i, hour(timestamp_seconds(id * 3600)) AS h FROM v;
SET spark.sql.ansi.enabled=true;
SET TIME ZONE '+05:00';
SELECT * FROM lenient
