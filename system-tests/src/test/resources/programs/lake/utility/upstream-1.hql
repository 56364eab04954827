-- An electricity supplier's meters. Each sends a register reading every two hours, some of them twice.
create database ${db};
use ${db};
create table reads (meter bigint, taken timestamp, register decimal(12,3), quality char(1), alarms array<string>)
  partitioned by (ds string) stored as orc;
create table meters (meter bigint, feeder varchar(8), tariff string, site struct<town:string, flat:boolean>, extras map<string, int>)
  stored as parquet;
create table tariffs (tariff string, from_hour int, to_hour int, pence decimal(6,2))
  row format delimited fields terminated by '|' stored as textfile;
create view head_end as
  select m.id meter, timestamp_seconds(1798761600 + s.id * 7200) taken,
         if(pmod(hash(m.id, s.id), 53) = 0, null, (s.id * (m.id % 9 + 1) + pmod(hash(s.id, m.id), 1000) / 1000)) register,
         elt(pmod(hash(s.id + m.id), 3) + 1, 'A', 'A', 'E') quality,
         slice(array('tamper', 'sag', 'swell'), 1, greatest(0, pmod(hash(m.id * s.id), 40) - 36)) alarms,
         cast(date_add('2027-01-01', cast(s.id div 12 as int)) as string) ds
    from range(300) m, range(48) s lateral view explode(sequence(0, if(m.id = 7, 20, sign(m.id % 5 div 4)::int))) sends;
set hive.exec.dynamic.partition.mode=nonstrict;
insert into reads partition (ds) select * from head_end where ds <= '2027-01-03';
insert into meters
  select id, concat('F', floor(sqrt(id) / 3)), if(id % 4 = 0, 'night saver', 'flat'),
         named_struct('town', nullif(elt(int(id % 3) + 1, 'Ålesund', "St Mary's", '-'), '-'), 'flat', id % 2 = 0), map('solar', id % 6)
    from range(290);
insert into tariffs values ('flat', 0, 24, 27.5), ('night saver', 0, 7, 12.25), ('night saver', 7, 24, 33);
