-- The sales of two channels in one table, each with its customer's previous sale and its item's previous price.
WITH sales AS (
  SELECT 'web' AS channel, ws_order_number AS order_no, ws_item_sk AS item_sk, ws_bill_customer_sk AS customer_sk,
    ws_sold_date_sk AS date_sk, ws_quantity AS quantity, ws_sales_price AS price, ws_ext_tax AS tax,
    ws_ext_ship_cost AS shipping, ws_net_paid AS paid, ws_net_profit AS profit
  FROM web_sales
  UNION ALL
  SELECT 'catalog', cs_order_number, cs_item_sk, cs_bill_customer_sk, cs_sold_date_sk, cs_quantity, cs_sales_price,
    cs_ext_tax, cs_ext_ship_cost, cs_net_paid, cs_net_profit
  FROM catalog_sales
)
SELECT *,
  lag(date_sk) OVER (PARTITION BY customer_sk ORDER BY date_sk, channel, order_no, item_sk) AS previous_date_sk,
  lag(price) OVER (PARTITION BY item_sk ORDER BY date_sk, channel, order_no) AS previous_price
FROM sales
WHERE customer_sk IS NOT NULL AND date_sk IS NOT NULL;
