-- The statements of an ordinary Hive warehouse.
SET hive.exec.dynamic.partition.mode=nonstrict;
SET spark.sql.shuffle.partitions=3;
CREATE DATABASE IF NOT EXISTS dw COMMENT 'Built nightly';
USE dw;

-- Partitions
CREATE TABLE orders (id BIGINT, customer INT, amount DECIMAL(8, 2)) PARTITIONED BY (day STRING) STORED AS PARQUET;
INSERT OVERWRITE TABLE orders PARTITION (day) SELECT id, id % 7, id / 4, concat('d', id % 4) FROM range(0, 400, 1, 2);
INSERT OVERWRITE TABLE orders PARTITION (day = 'd1') SELECT id, 1, 1.5 FROM range(1000, 1010, 1, 2);
INSERT INTO orders PARTITION (day = 'd2') VALUES (2000, 2, 9.99);
INSERT OVERWRITE TABLE orders PARTITION (day = 'd2') IF NOT EXISTS VALUES (2001, 2, 9.99);
ALTER TABLE orders DROP IF EXISTS PARTITION (day = 'd0');
ALTER TABLE orders ADD IF NOT EXISTS PARTITION (day = 'd9');
ALTER TABLE orders PARTITION (day = 'd3') RENAME TO PARTITION (day = 'd4');
SHOW PARTITIONS orders;
SELECT day, count(*), sum(amount) FROM orders GROUP BY day ORDER BY day;
SELECT count(*) FROM orders WHERE day = (SELECT max(day) FROM orders);

-- Other formats
CREATE TABLE customers STORED AS ORC AS SELECT int(id) AS customer, concat('name ', id) AS name FROM range(0, 7, 1, 1);
CREATE TABLE notes (id INT, note STRING) PARTITIONED BY (kind STRING) ROW FORMAT DELIMITED FIELDS TERMINATED BY '|' STORED AS TEXTFILE;
INSERT INTO notes VALUES (1, 'a;b', 'x'), (2, NULL, 'y');
INSERT OVERWRITE TABLE notes PARTITION (kind) SELECT id + 10, note, kind FROM notes WHERE kind = 'x';
SELECT * FROM notes ORDER BY id;
SELECT sum(id) FROM notes WHERE kind = (SELECT max(kind) FROM notes);
SELECT id FROM notes WHERE kind >= 'x' AND kind < (SELECT max(kind) FROM notes) ORDER BY id;
CREATE TABLE totals USING parquet PARTITIONED BY (day) AS
SELECT name, sum(amount) AS total, day FROM orders JOIN customers USING (customer) GROUP BY name, day;
SET spark.sql.sources.partitionOverwriteMode=dynamic;
INSERT OVERWRITE totals SELECT 'all', sum(amount), day FROM orders WHERE day = 'd2' GROUP BY day;
SELECT * FROM totals ORDER BY day, name;
CREATE TABLE buckets USING parquet CLUSTERED BY (customer) SORTED BY (customer) INTO 4 BUCKETS AS SELECT * FROM orders;
SELECT /*+ MERGE(b) */ name, count(*) FROM buckets b JOIN customers USING (customer) GROUP BY name ORDER BY name;

-- Definitions
CREATE TABLE copy LIKE customers;
CREATE TABLE names (name STRING) STORED AS PARQUET;
FROM customers INSERT INTO copy SELECT * WHERE customer < 3 INSERT OVERWRITE TABLE names SELECT name WHERE customer > 4;
ALTER TABLE copy ADD COLUMNS (remark STRING);
ALTER TABLE copy RENAME TO early;
ALTER TABLE early SET TBLPROPERTIES ('team' = 'billing');
SHOW TBLPROPERTIES early ('team');
DESCRIBE early;
SELECT * FROM early ORDER BY customer;
SELECT * FROM names ORDER BY name;
TRUNCATE TABLE names;
SELECT count(*) FROM names;
DROP TABLE names;
ANALYZE TABLE customers COMPUTE STATISTICS FOR COLUMNS customer;
DESCRIBE EXTENDED customers customer;

-- Views and functions
CREATE OR REPLACE VIEW big AS SELECT * FROM orders WHERE amount > 95;
CREATE TEMPORARY VIEW bigger AS SELECT * FROM big WHERE amount > 98;
CACHE TABLE bigger;
SELECT id FROM bigger ORDER BY id;
INSERT INTO orders PARTITION (day = 'd9') VALUES (3000, 3, 500);
SELECT id FROM bigger ORDER BY id;
UNCACHE TABLE bigger;
CREATE FUNCTION first_of AS 'org.apache.hadoop.hive.ql.udf.generic.GenericUDFMaskShowFirstN';
CREATE TEMPORARY FUNCTION hive_max AS 'org.apache.hadoop.hive.ql.udf.generic.GenericUDAFMax';
SELECT first_of(name, 2), hive_max(customer) FROM customers GROUP BY 1;
DROP VIEW big;

-- Files
INSERT OVERWRITE DIRECTORY '${files}/export/kind=x' ROW FORMAT DELIMITED FIELDS TERMINATED BY '|' SELECT * FROM customers;
CREATE EXTERNAL TABLE exported (id INT, name STRING) PARTITIONED BY (kind STRING) ROW FORMAT DELIMITED FIELDS TERMINATED BY '|' LOCATION '${files}/export';
MSCK REPAIR TABLE exported;
REFRESH TABLE exported;
SELECT * FROM exported ORDER BY id LIMIT 2;
DROP TABLE exported;
LOAD DATA INPATH '${files}/export/kind=x' INTO TABLE notes PARTITION (kind = 'z');
SELECT kind, count(*) FROM notes GROUP BY kind ORDER BY kind;
INSERT OVERWRITE DIRECTORY '${files}/compacted' USING parquet SELECT id, customer, amount FROM orders WHERE day = 'd1' AND id < 1004;
ALTER TABLE orders PARTITION (day = 'd1') SET LOCATION '${files}/compacted';
SELECT day, count(*) FROM orders GROUP BY day ORDER BY day;
SHOW TABLES;
