SELECT x.id, y.id AS j FROM v x FULL JOIN v y ON x.id + (SELECT max(id) FROM v) - 5 < y.id AND (2, 3) IN (SELECT k, z FROM u)
