-- Both fail
SELECT id FROM v ORDER BY id + (SELECT k FROM u)
