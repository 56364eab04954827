DECLARE x = 1;
DECLARE y STRING;
CREATE TEMP VIEW above AS SELECT x AS seen;
SET VAR x = x + (SELECT 4);
SET VAR (x, y) = (SELECT x * c, 'b' FROM VALUES (2) AS one(c));
SELECT seen, y FROM above
