-- The reference needs u too, though no row of it is read.
CREATE TEMP VIEW unused AS SELECT * FROM u;
SELECT sum(k) AS k FROM v
