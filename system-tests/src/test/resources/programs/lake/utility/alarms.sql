use ${hivevar:db};
create table if not exists tampering (meter bigint, first_seen timestamp) partitioned by (run string) stored as sequencefile;
create table if not exists power_quality (alarm string, hr int, meters bigint) partitioned by (run string) stored as parquet;
from (select meter, taken, alarm from reads lateral view explode(alarms) a as alarm) raised
insert overwrite table tampering partition (run = '${ds}')
  select meter, min(taken) where alarm = 'tamper' group by meter having count(*) > 3
insert overwrite table power_quality partition (run = '${ds}')
  select alarm, hour(taken), count(distinct meter) where alarm <> 'tamper' group by alarm, hour(taken) with rollup;
