SELECT id FROM u ORDER BY abs(id - (SELECT max(id) FROM v)), id LIMIT 9
