-- Scanners that read two different parcels within a second.
SELECT scanner, scanned_at, parcel, previous_parcel
FROM (
  SELECT scanner, scanned_at, parcel, lag(parcel) OVER w AS previous_parcel, lag(scanned_at) OVER w AS previous_at
  FROM scans
  WINDOW w AS (PARTITION BY scanner ORDER BY scanned_at))
WHERE scanned_at - previous_at <= 1 AND parcel <> previous_parcel
