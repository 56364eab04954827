-- Each customer with their orders and their lifetime value.
WITH orders AS (
  SELECT cs_order_number, cs_bill_customer_sk AS customer_sk, min(cs_sold_date_sk) AS ordered_sk, sum(cs_net_paid) AS paid
  FROM catalog_sales
  GROUP BY cs_order_number, cs_bill_customer_sk
), totals AS (
  SELECT customer_sk, count(*) AS orders, min(ordered_sk) AS first_sk, max(ordered_sk) AS last_sk,
    CAST(sum(paid) AS DECIMAL(18, 2)) AS lifetime_value
  FROM orders
  GROUP BY customer_sk
)
SELECT c.*, a.ca_state, t.orders, t.first_sk, t.last_sk, t.lifetime_value,
  CAST(rank() OVER (PARTITION BY a.ca_state ORDER BY t.lifetime_value DESC NULLS LAST) AS BIGINT) AS place_in_state
FROM customer c
LEFT JOIN totals t ON t.customer_sk = c.c_customer_sk
LEFT JOIN customer_address a ON a.ca_address_sk = c.c_current_addr_sk;
