SELECT id, sum(id + (SELECT max(k) FROM v)) OVER (PARTITION BY k % (SELECT max(z) FROM v) ORDER BY id * (SELECT max(z) FROM u)) AS s FROM v
