# Maps that keep their columns

## The problem

A map decoded a chunk into columns, had Spark's generated code write every field into an unsafe row, copied that row into a buffer, and
picked the fields out again. It also hashed every string for its block's dictionary, although the chunk had a dictionary already.
At r=4 all of that runs four times. In a profile of the night, making rows and gathering them took a fifth of all CPU time.

No byte could change. Holders cancel each other's pieces, and a recorded plan makes a table's chunks again and compares their digests.

## What was built

1. **The encoder buffers columns** (`ColumnBuffer`). Unsafe rows from any operator are taken apart 128 at a time (`RowTile`). At a flush each
   column is scattered into the order of the partitions, so a block reads consecutive values. Shares and codebooks read the same buffer.
2. **Unchanged columns go around Spark's operators** (`ColumnarMaps`). Filters, projections and broadcast joins carry a row's number in their place.
   The stage's rows are views (`BatchRow`), of which the encoder notes only that number. It copies the columns before the batch is replaced.
3. **Strings are interned** (`StringInterner`), once for each distinct span of a source block. Each copy has four bytes of scratch space
   before it, so a block's dictionary is built with no hash. A column whose strings seldom repeat stops after 512 or 8,192 of them.
4. **More timestamp functions in UTC are plain arithmetic** (`UtcArithmetic`): casts, adding an interval, subtracting, `timestampdiff` and `second`.
   The rule now covers a shuffle's hash keys too.

A flush falls on the same row however the rows came, because both ways count what an unsafe row would take. So the pieces are exactly those
of release 0.3.0, on every holder, and a test can compare digests. The buffer holds 32 MiB of that count, whatever the executor's memory.

## Measurements

One chunk of each table was mapped into 34 partitions, from reading its file to hashing its pieces, under an executor's JIT options. A chunk
had 300,000 rows, or fewer if they were wide. Figures are one thread's CPU time for each input row, as cycles at a nominal 2.1 GHz: the median and
(the worst) of three alternating JVMs, each the median of six warm passes. **The host had a load of 45 on 32 cores, so differences under 15% are noise.**
Every variant gave the same digests. Change 4 is in all but the first column.

| Stage | Fields | 0.3.0 | 1 and 3 | 1 and 2 | All | Of 0.3.0 |
|---|--:|--:|--:|--:|--:|--:|
| The log by shipment | 12 | 1,588 (1,698) | 1,460 (1,480) | 959 (997) | 977 (1,045) | 0.62 |
| Job 24, by range | 12 | 1,716 (1,787) | 1,549 (1,621) | 1,077 (1,109) | 1,106 (1,143) | 0.64 |
| Job 06 | 9 | 594 (606) | 588 (639) | 456 (517) | 460 (527) | 0.77 |
| Job 21 | 8 | 688 (794) | 546 (640) | 428 (444) | 356 (412) | 0.52 |
| Job 17, with a timestamp function | 3 | 633 (638) | 272 (289) | 278 (284) | 253 (296) | 0.40 |
| Job 34 | 2 | 363 (368) | 301 (310) | 335 (338) | 353 (365) | 0.97 |
| Shipments, shared by several jobs | 13 | 1,130 (1,361) | 1,152 (1,245) | 1,245 (1,306) | 1,217 (1,260) | 1.08 |
| The night's 14 maps that neither sort nor aggregate, in ms | | 1,393 (1,441) | 1,203 (1,258) | 997 (1,020) | 991 (1,024) | 0.71 |
| Numbers and short strings | 301 | 48,749 (50,433) | 45,482 (46,611) | 23,152 (24,430) | 20,177 (22,492) | 0.41 |
| Decimals, three of them wide | 5 | 1,002 (1,064) | 1,001 (1,080) | 538 (569) | 443 (478) | 0.44 |
| Hashes and user names | 4 | 1,303 (1,439) | 1,079 (1,124) | 805 (847) | 727 (806) | 0.56 |
| The same, keeping a tenth of the rows | 4 | 303 (382) | 301 (313) | 275 (315) | 301 (307) | 0.99 |
| Strings of 900 bytes | 3 | 10,141 (10,223) | 9,754 (10,508) | 9,158 (9,881) | 9,318 (9,441) | 0.92 |
| Arrays, a map and structs | 5 | 2,445 (2,463) | 1,795 (2,062) | 2,046 (2,161) | 2,105 (2,194) | 0.86 |
| The log through `explode`, so as rows | 13 | 1,643 (1,946) | 1,572 (1,666) | 1,566 (1,744) | 1,441 (1,782) | 0.88 |
| 301 columns through `explode` | 302 | 60,616 (67,668) | 61,677 (64,187) | 60,572 (61,171) | 62,894 (63,222) | 1.04 |

- **Change 2 is most of the gain.** Interning is worth up to 15% where strings repeat, and is within the noise on the night as a whole.
- **Change 4 alone,** on a map of four such functions: 1,510 (1,761) cycles without it, and 631 (679) with it.
- **With 2,000 partitions in shares of 16,** the log takes 0.77 of 0.3.0's time, the wide rows 0.49, the hashes 0.77 and the nested rows 1.03.
- No whole night was timed with these changes alone, and no codebook.

## What failed, and what was set aside

- **The first version was 24% slower on nested rows, and gained only 5% on hashes.** A row in the old buffer was fetched into the cache once,
  but now each field's bytes missed the cache apart. A pass that touches a block's spans first, and copying strings together before they are
  cut into planes, took 13% and 25% off those two.
- **An evaluator of our own for filters and projections,** as in the prototype, saves perhaps 40 cycles a row of Spark's iterator. It would have
  had to repeat Spark's order of evaluation, its errors and its random numbers, and it could not join.
- **A special iterator, in place of a special row.** Programs, samples and job settings all wrap a stage's iterator, and each would have had to know.
  With a row, every `Router` works unchanged.
- **Nested values as columns of their own in the buffer.** An `array<tinyint>` would take nine times its unsafe size there, so they stay in
  Spark's layout. That is why nested rows gain little: a third of their time is still Spark's conversion.
- **Dropping job 23's map-side sort,** as the prototype did, makes its pieces 1.2% larger.

## What is left

Moving a row of the log once, at 10 GB/s, would take about 30 cycles. In a profile of the night's plain maps, zstd takes 23%, our own encoding
19%, filling and ordering the buffer 15%, routing 13%, and decoding 8%. With today's bytes, zstd and the codecs alone set a floor of about half the time.

- A shared scan writes `if (wanted) column else null` for a column that only some of its jobs need. That counts as computed, which is why the
  shipments gain nothing. A null mask for copied columns should take a third off such a stage.
- Hash routing could run over a whole column. We guessed 20 cycles a row, and [built it later](map-side-cpu.md).
