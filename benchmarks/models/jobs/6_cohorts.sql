-- How many of each month's new customers come back in each later month.
WITH visits AS (
  SELECT s.ss_customer_sk, d.d_month_seq, s.ss_net_paid
  FROM store_sales s
  JOIN date_dim d ON d.d_date_sk = s.ss_sold_date_sk
), cohorts AS (
  SELECT ss_customer_sk, min(d_month_seq) AS cohort
  FROM visits
  GROUP BY ss_customer_sk
)
SELECT c.cohort, v.d_month_seq - c.cohort AS age, count(DISTINCT v.ss_customer_sk) AS customers,
  CAST(sum(v.ss_net_paid) AS DECIMAL(18, 2)) AS revenue
FROM visits v
JOIN cohorts c ON c.ss_customer_sk = v.ss_customer_sk
GROUP BY c.cohort, v.d_month_seq - c.cohort;
