-- Each customer's latest catalog purchase of each item, unless it was returned, with the warehouse's running profit.
WITH ranked AS (
  SELECT *, row_number() OVER (PARTITION BY cs_bill_customer_sk, cs_item_sk ORDER BY cs_order_number DESC) AS rn
  FROM catalog_sales
), kept AS (
  SELECT *
  FROM ranked s
  WHERE rn = 1
    AND NOT EXISTS (SELECT 1 FROM catalog_returns r WHERE r.cr_order_number = s.cs_order_number AND r.cr_item_sk = s.cs_item_sk)
)
SELECT cs_order_number, cs_item_sk, cs_bill_customer_sk, cs_ship_addr_sk, cs_sold_date_sk, cs_ship_date_sk, cs_promo_sk,
  cs_quantity, cs_list_price, cs_sales_price, cs_ext_discount_amt, cs_ext_tax, cs_net_paid, cs_net_profit,
  CAST(sum(cs_net_profit) OVER (PARTITION BY cs_warehouse_sk, cs_sold_date_sk ORDER BY cs_order_number, cs_item_sk)
    AS DECIMAL(18, 2)) AS profit_so_far
FROM kept;
