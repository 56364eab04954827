{{ config(materialized='view') }}
SELECT * FROM {{ ref('orders') }} WHERE day <= {{ var('last_day') }}
