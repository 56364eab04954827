# What the fixes of 0.7.0 cost the night

The load and the cold night cost no more than before. The next night may be a little dearer: its median is 10% higher, and its CPU time 3.5%. The host was busier in the newer build's runs, so three runs cannot tell that from noise.

| Seconds, median (range) | 0.6.0 | With the fixes | CPU seconds in 0.6.0 | With the fixes |
|---|--:|--:|--:|--:|
| Load | 35.6 (35.5–37.0) | 35.7 (35.3–36.3) | 228 | 227 |
| Cold night | 80.1 (74.4–82.6) | 79.9 (72.0–81.8) | 1,828 | 1,848 |
| Append | 8.0 (7.6–8.0) | 8.3 (8.0–8.8) | 34.9 | 36.3 |
| Next night | 23.1 (22.9–25.9) | 25.5 (23.8–26.2) | 534 | 553 |

**Method.** Commits ed833e79 and 6f27634b alternated three times on one machine of 32 cores, with a fresh pool of 15 nodes for each run. The bytes on the link differed by 0.5% at most. All 40 outputs of each next night matched DuckDB's. The cold nights' outputs were not checked.

```sh
benchmarks/bin/night generate /tmp/night --seed 9310
benchmarks/bin/night carpool /tmp/night --link 294 --next
benchmarks/bin/night check /tmp/night carpool
```

The night has no Spark programs, saves or faults, so it says nothing about what the fixes to those cost.
