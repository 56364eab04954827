-- Web revenue by the promotion that first brought each customer, for those who also shop in a store.
WITH touched AS (
  SELECT *, first_value(ws_promo_sk) OVER (PARTITION BY ws_bill_customer_sk ORDER BY ws_order_number, ws_item_sk) AS first_promo_sk
  FROM web_sales
  WHERE ws_bill_customer_sk IN (SELECT ss_customer_sk FROM store_sales)
)
SELECT t.first_promo_sk, i.i_category, count(DISTINCT t.ws_order_number) AS orders,
  CAST(sum(t.ws_net_paid) AS DECIMAL(18, 2)) AS revenue, CAST(sum(t.ws_net_profit) AS DECIMAL(18, 2)) AS profit
FROM touched t
JOIN item i ON i.i_item_sk = t.ws_item_sk
GROUP BY t.first_promo_sk, i.i_category;
