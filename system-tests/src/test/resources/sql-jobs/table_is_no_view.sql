-- Both fail
DROP VIEW v;
SELECT 1
