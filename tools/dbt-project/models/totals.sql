{{ config(materialized='table', file_format='parquet') }}
SELECT day, sum(amount) AS amount FROM {{ ref('placed') }} GROUP BY day
