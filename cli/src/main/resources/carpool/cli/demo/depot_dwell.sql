-- How long a parcel waits at each depot before its next scan.
SELECT depot, event, count(*) AS scans, avg(wait) AS mean_wait_seconds
FROM (
  SELECT depot, event, lead(scanned_at) OVER (PARTITION BY parcel ORDER BY scanned_at) - scanned_at AS wait
  FROM scans)
GROUP BY depot, event
