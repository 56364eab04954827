-- The script of `carpool chaos --nights`. A fault strikes once audited_NIGHT exists.
CREATE TABLE IF NOT EXISTS nights (night INT) STORED AS PARQUET;
CREATE TABLE IF NOT EXISTS raw (id BIGINT, parcel BIGINT, seal BIGINT) PARTITIONED BY (night INT) STORED AS PARQUET;

-- A script that is resumed must not repeat this.
INSERT INTO nights VALUES (${night});

CREATE TABLE IF NOT EXISTS audited_${night} (id BIGINT, seal BIGINT) STORED AS PARQUET;
INSERT OVERWRITE audited_${night}
SELECT id, CASE WHEN sum(seal) OVER w = 0 AND count(*) OVER w = 2 THEN seal ELSE raise_error('${alarm}') END
FROM raw WHERE night BETWEEN ${night} - 2 AND ${night} - 1 WINDOW w AS (PARTITION BY parcel);

-- For the next two nights. A parcel has two rows, in different files, whose seals add up to zero.
INSERT OVERWRITE raw PARTITION (night = ${night})
SELECT id + ${night} * ${rows}, parcel, IF(id < ${rows} DIV 2, 1, -1) * shiftright(xxhash64(parcel), 24)
FROM (SELECT id, id % (${rows} DIV 2) + ${night} * ${rows} AS parcel FROM range(0, ${rows}, 1, 4));

SELECT concat((SELECT count(*) FROM nights), ' nights, ', count(*), ' rows, ', count(DISTINCT id), ' ids, balance ', nvl(sum(seal), 0))
FROM audited_${night};
DROP TABLE IF EXISTS audited_${night};
