use ${db};
set time zone 'Asia/Kolkata';
drop table if exists feeder_load;
create table feeder_load stored as orc as
  select * from (select nvl(feeder, 'unknown') feeder, hour(ending) div 8 shift, kwh from intervals full join meters using (meter))
  pivot (sum(kwh) as kwh, max(kwh) as peak for shift in (0 as early, 1 as midday, 2 as late));
create or replace view strained as select feeder from feeder_load where late_kwh > (select avg(late_kwh) from feeder_load);
