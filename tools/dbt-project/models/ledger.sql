{{ config(materialized='incremental', incremental_strategy='append', file_format='parquet') }}
SELECT * FROM {{ ref('placed') }}
{% if is_incremental() %} WHERE id > (SELECT max(id) FROM {{ this }}) {% endif %}
