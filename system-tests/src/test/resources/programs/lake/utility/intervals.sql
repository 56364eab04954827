use ${hivevar:db};
set hive.exec.dynamic.partition.mode=nonstrict;
create table if not exists intervals (meter bigint, ending timestamp, kwh decimal(13,3), estimated boolean)
  partitioned by (ds string) stored as orc;
create temporary view steps as
  select meter, taken, quality, ds, lag(taken) over w since, register - lag(register) ignore nulls over w kwh
    from reads where ds between date_sub('${ds}', 2) and '${ds}'
  window w as (partition by meter order by taken);
from steps
insert overwrite table intervals partition (ds) select meter, taken, kwh, quality = 'E', ds where since < taken;
