SELECT id FROM v ORDER BY n / (SELECT sum(n) FROM v), id
