-- Each sale with its return, its place among its customer's purchases, and its ticket's total.
WITH joined AS (
  SELECT s.*, r.sr_return_quantity, r.sr_return_amt
  FROM store_sales s
  LEFT JOIN store_returns r ON r.sr_ticket_number = s.ss_ticket_number AND r.sr_item_sk = s.ss_item_sk
), sequenced AS (
  SELECT *, CAST(dense_rank() OVER (PARTITION BY ss_customer_sk ORDER BY ss_ticket_number) AS BIGINT) AS visit_no
  FROM joined
)
SELECT *, CAST(sum(ss_net_paid) OVER (PARTITION BY ss_ticket_number) AS DECIMAL(18, 2)) AS ticket_total
FROM sequenced;
