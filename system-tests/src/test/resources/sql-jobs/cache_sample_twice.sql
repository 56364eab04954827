CACHE TABLE drawn AS SELECT * FROM (SELECT x.id, y.s FROM t x JOIN t y ON x.id = 19999 - y.id) TABLESAMPLE (10 PERCENT) REPEATABLE (3);
SELECT count(*) AS lost, max(a.s) AS s FROM drawn a LEFT ANTI JOIN drawn b ON a.id = b.id
