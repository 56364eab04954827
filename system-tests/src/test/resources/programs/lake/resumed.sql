-- Each statement that ResumedScriptTest interrupts is numbered. A gate holds its task while a file exists.
CREATE DATABASE IF NOT EXISTS ${db};
USE ${db};
SET hive.exec.dynamic.partition.mode=nonstrict;
/* 4 */ CREATE TABLE IF NOT EXISTS orders (id BIGINT) PARTITIONED BY (day STRING) STORED AS PARQUET;
/* 5 */ INSERT OVERWRITE TABLE orders PARTITION (day) SELECT id, concat('d', id % 3) FROM range(0, 30, 1, 2);
DECLARE total BIGINT;
/* 7 */ SET VAR total = (SELECT sum(id) FROM orders WHERE java_method('Gate', 'pass', '${gates}', 'total ${db}', id) = 'true');
CREATE TEMPORARY VIEW large AS SELECT * FROM orders WHERE id > 20;
SELECT count(*) FROM orders;
/* 10 */ INSERT INTO orders PARTITION (day = 'd0') SELECT id FROM range(100, 104, 1, 2) WHERE java_method('Gate', 'pass', '${gates}', 'append ${db}', id) = 'true';
/* 11 */ CREATE TABLE notes (id BIGINT) PARTITIONED BY (kind STRING) STORED AS TEXTFILE;
/* 12 */ INSERT OVERWRITE TABLE notes PARTITION (kind = 'large') SELECT id FROM large;
/* 13 */ CREATE TABLE IF NOT EXISTS copied STORED AS PARQUET AS SELECT * FROM orders;
CREATE TABLE counter STORED AS TEXTFILE AS SELECT 1 AS n;
CREATE TABLE bumped (n INT) PARTITIONED BY (round INT) STORED AS PARQUET;
INSERT INTO bumped VALUES (1, 1);
/* 17 */ ALTER TABLE counter RENAME TO counted;
/* 18 */ INSERT OVERWRITE TABLE bumped PARTITION (round) SELECT n + 1, round + 1 FROM bumped;
/* 19 */ ALTER TABLE orders DROP IF EXISTS PARTITION (day = 'd1');
/* 20 */ DROP TABLE IF EXISTS counted;
/* 21 */ CREATE OR REPLACE VIEW summary AS SELECT day, count(*) AS n, sum(id) AS ids FROM orders GROUP BY day;
SELECT 'orders', day, n, ids FROM summary
UNION ALL SELECT 'notes', kind, count(*), sum(id) FROM notes GROUP BY kind
UNION ALL SELECT 'copied', 'all', count(*), sum(id) FROM copied
UNION ALL SELECT 'bumped', string(round), count(*), sum(n) FROM bumped GROUP BY round
UNION ALL SELECT 'total', 'before', 1, total
ORDER BY 1, 2;
