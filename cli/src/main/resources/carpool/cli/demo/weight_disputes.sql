-- Parcels that gained over 29 kg from one scan to the next.
SELECT parcel, depot, scanner, gained_grams
FROM (
  SELECT parcel, depot, scanner, grams - lag(grams) OVER (PARTITION BY parcel ORDER BY scanned_at) AS gained_grams
  FROM scans)
WHERE gained_grams > 29000
