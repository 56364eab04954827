-- A day arrives, one is corrected, one expires, and some meters are rewired.
use ${db};
set hive.exec.dynamic.partition.mode=nonstrict;
insert into reads partition (ds) select * from head_end where ds = '2027-01-04';
insert overwrite table reads partition (ds = '2027-01-02')
  select meter, taken, register + 0.125, 'A', alarms from head_end where ds = '2027-01-02' and meter <> 11;
alter table reads drop partition (ds = '2027-01-01');
create table rewired stored as parquet as
  select meter, if(meter % 10 = 3, 'F9', feeder) feeder, tariff, site, extras from meters;
insert overwrite table meters select * from rewired;
drop table rewired;
