-- Refused: SET VAR whose value takes a query
DECLARE x = 1;
SET VAR x = (SELECT max(k) FROM v);
SELECT x
