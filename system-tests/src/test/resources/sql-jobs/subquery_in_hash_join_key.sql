SELECT /*+ SHUFFLE_HASH(v) */ u.id, v.s FROM u JOIN v ON u.id = v.id + (SELECT max(z) FROM u)
