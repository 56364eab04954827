/* Runs of missing readings; a semicolon in a comment must not end the statement. */
drop table if exists ${db}.silences;
create table ${db}.silences using parquet clustered by (meter) into 3 buckets as
from ${db}.reads
|> where ds between date_sub('${ds}', 2) and '${ds}'
|> extend count(register) over (partition by meter order by taken) as spell
|> where register is null
|> aggregate min(taken) as began, count(distinct taken) as missed group by meter, spell;
