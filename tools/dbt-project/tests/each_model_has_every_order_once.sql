SELECT *
FROM (
  SELECT 'totals' AS model, sum(amount) AS amount FROM {{ ref('totals') }}
  UNION ALL SELECT 'ledger', sum(amount) FROM {{ ref('ledger') }}
  UNION ALL SELECT 'daily', sum(amount) FROM {{ ref('daily') }}
)
WHERE NOT amount <=> CASE {{ var('last_day') }} WHEN 2 THEN 60 ELSE 150 END
