CACHE TABLE c AS SELECT z, kll_sketch_agg_bigint(xxhash64(id)) AS x FROM t GROUP BY z;
SELECT count(*) AS c FROM c WHERE x IN (SELECT x FROM c WHERE z < 4)
