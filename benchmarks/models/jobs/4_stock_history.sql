-- The periods in which each item's stock was low, normal or high, as a slowly changing dimension.
WITH levels AS (
  SELECT inv_item_sk, inv_warehouse_sk, inv_date_sk,
    CASE WHEN inv_quantity_on_hand < 100 THEN 'low' WHEN inv_quantity_on_hand > 900 THEN 'high' ELSE 'normal' END AS stock
  FROM inventory
  WHERE inv_warehouse_sk <= 2
), changes AS (
  SELECT *, lag(stock) OVER (PARTITION BY inv_item_sk, inv_warehouse_sk ORDER BY inv_date_sk) AS earlier
  FROM levels
)
SELECT i.i_item_id, c.inv_warehouse_sk, c.stock, c.inv_date_sk AS valid_from,
  lead(c.inv_date_sk) OVER (PARTITION BY c.inv_item_sk, c.inv_warehouse_sk ORDER BY c.inv_date_sk) AS valid_to,
  count(*) OVER (PARTITION BY c.inv_date_sk, c.inv_warehouse_sk) AS changes_that_week
FROM changes c
JOIN item i ON i.i_item_sk = c.inv_item_sk
WHERE c.earlier IS NULL OR c.earlier <> c.stock;
