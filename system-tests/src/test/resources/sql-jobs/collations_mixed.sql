-- Refused: mixes collations
CREATE TEMP VIEW mixed AS SELECT id, s COLLATE UTF8_LCASE AS a, s COLLATE UNICODE AS b FROM v;
SELECT concat(a, b) AS c FROM mixed
