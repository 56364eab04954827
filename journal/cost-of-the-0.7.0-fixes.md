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

## A shuffle that a Python function feeds

A program's own functions now run no more often than on Spark, so such a shuffle is not coded unless the program is restartable. It sends 3.7 times the bytes and uses 45% less CPU time. At 100 Mbit/s that took the same time. A slower link was not measured.

| Medians | Seconds | CPU seconds | MB on the link |
|---|--:|--:|--:|
| 0.6.0, first program of a pool | 22.3 | 261 | 28.8 |
| With the fixes | 22.0 | 145 | 107.6 |
| 0.6.0, second program, with `--restartable` | 12.8 | 178 | 28.6 |
| With the fixes | 14.0 | 211 | 28.9 |

**Method.** The same commits alternated three times, inside `benchmarks/bin/onelink 100`. The program groups 6 million rows by a Python function's 2,000 skewed values, and counts distinct visitors. Every answer matched DuckDB's. The last row may be slower because only the older pool had just run the coded path, which was not tested.
