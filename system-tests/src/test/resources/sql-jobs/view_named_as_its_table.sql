CREATE TEMP VIEW v AS SELECT id + 1 AS id FROM v WHERE k = 1;
SELECT v.id, whole.k FROM v JOIN default.v AS whole USING (id)
