-- Each sale beside the totals of its basket and of its item in its store, joined from two intermediate models.
WITH baskets AS (
  SELECT ss_ticket_number, count(*) AS basket_lines, CAST(sum(ss_net_paid) AS DECIMAL(18, 2)) AS basket_paid
  FROM store_sales
  GROUP BY ss_ticket_number
), shelves AS (
  SELECT ss_item_sk, ss_store_sk, max(ss_sales_price) AS top_price, count(*) AS shelf_sales
  FROM store_sales
  GROUP BY ss_item_sk, ss_store_sk
)
SELECT s.ss_ticket_number, s.ss_item_sk, s.ss_store_sk, s.ss_customer_sk, s.ss_sold_date_sk, s.ss_promo_sk, s.ss_quantity,
  s.ss_list_price, s.ss_sales_price, s.ss_coupon_amt, s.ss_net_paid, s.ss_net_profit,
  b.basket_lines, b.basket_paid, h.top_price, h.shelf_sales
FROM store_sales s
JOIN baskets b ON b.ss_ticket_number = s.ss_ticket_number
LEFT JOIN shelves h ON h.ss_item_sk = s.ss_item_sk AND h.ss_store_sk = s.ss_store_sk;
