use ${db};
declare vat decimal(3,2) default 1.05;
create temporary function pounds(pence decimal(30,5)) returns decimal(12,2) return round(pence / 100, 2);
create table if not exists charges (ds date, meter bigint, town string, due decimal(12,2), solar int) stored as parquet;
with priced as (
  select m.meter, m.site.town, m.extras['solar'] solar, i.kwh * t.pence pence
    from intervals i join meters m on i.meter = m.meter
    left join tariffs t on t.tariff = m.tariff and hour(ending) >= from_hour and hour(ending) < to_hour
   where ds = '${ds}' and not exists (select 1 from tampering x where x.meter = i.meter and run = '${ds}'))
insert into charges by name
select date '${ds}' ds, meter, town, solar, pounds(sum(pence) * vat) due from priced group by meter, town, solar;
