{{ config(materialized='incremental', incremental_strategy='insert_overwrite', file_format='parquet', partition_by=['day']) }}
SELECT amount, day FROM {{ ref('totals') }}
{% if is_incremental() %} WHERE day >= {{ var('last_day') }} - 1 {% endif %}
