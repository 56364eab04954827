-- Spark finds a cache by its plan, and this one has another seed in each place.
CACHE TABLE keyed AS SELECT id, uuid() AS r FROM v;
SELECT count(DISTINCT r) AS c FROM (SELECT * FROM keyed UNION ALL SELECT * FROM keyed)
