# The sort keeps rows in columns

In a profile of the night at 10M rows, sorting took 67 CPU seconds, window buffers 12, and `UTF8String`'s constructor 19. The [first sorter](stable-sort.md) was a radix sort already, and that was 13 of its 67.
The rest was moving rows: decoded columns became unsafe rows, were copied to pages, had their keys copied out again, were fetched in sorted order a cache miss at a time, and were copied once more into a window's buffer.
Sorted runs and the batched aggregate needed a sort too, so one had to serve all three, and Parquet's dictionaries.

## Options

1. **One growing array for each column,** as in the prototype. It is the simplest to index. But doubling copies every value about twice, holds three times the memory for a moment, and can be freed only all at once.
   The prototype hid that with a pool of arrays that no task's memory counted.
2. **Gather each batch of sorted rows on demand.** Nothing is permuted ahead. But each batch then touches all the columns at random, and together they outgrow the cache.
3. **Pages of 2,048 rows, permuted in place a column at a time.** One column is copied to a scratch array, which brings it into the cache, and is gathered back into the same pages. Nothing grows, and a page's memory is given back when it has been read.

Only the third was built.

## How it works

- A `Page` holds a `long` for each value. That is a number, or the place of a value's bytes. A decoded block's arrays are copied whole, and its dictionary once. Nested values and wide decimals stay in Spark's unsafe layout.
- `RadixSort` takes one key at a time, and sorts only the stretches that still tie, by the bits that vary in each. Strings go seven bytes at a time, to any length. Spark's generated ordering compares collated strings and nested types.
- `SortInputs` lets the sort apply the filters and projections over a scan itself, so that only computed columns go row by row. Any other child pushes unsafe rows.
- `MergedPages` has no heap. It takes from each input the rows up to the end of the page that ends first, and sorts those. So there is one piece of logic for order, and rows still move a column at a time.
- `PrefixSort` finishes a sort whose input is in order of its first keys, about 8,000 rows at a time. It is what a reducer of sorted runs does.
- A window's partition is a range of pages, and no row is copied. A large one takes the task's memory, which the sorter is just giving back. It goes to a file only if that is refused or wanted. Before, any partition of over 8 MB did.
- `StringViews` makes a `UTF8String` without its constructor's four volatile stores.

## Measured

The reducers of four windows over 3M scans in four partitions: reading, decoding, sorting and the window. Task CPU in one thread, in nanoseconds for each row. Three processes of each build alternated, on a host loaded to
four times its cores, and each gave two warm runs. The table has the median and the range. DuckDB 2.0.1 ran the same SQL three times, in one thread, from a table in its memory. Cycles are at the nominal 2.6 GHz.

| Keys, and columns read | Before | After | Cycles after | DuckDB | Its cycles |
|---|--:|--:|--:|--:|--:|
| shipment, time, event; 5 | 250 (210-290) | 130 (120-200) | 340 | 400 | 1,040 |
| scanner (a string), time; 2 | 325 (280-395) | 160 (140-190) | 410 | 250 | 660 |
| facility (skewed), time; 3 | 210 (190-265) | 90 (75-125) | 240 | 370 | 960 |
| shipment, time, event; all | 440 (370-500) | 280 (245-315) | 720 | 540 | 1,410 |

With the sort, the windows and the strings alone, and before any other change, all 40 of the night's outputs kept their bytes.

**The roofline.** A value is written to its page, copied out, gathered and read: about 40 bytes of traffic, or 4 ns at 10 GB/s for a core. A radix pass moves 24 bytes a row, and these keys take two to four.
So five columns need about 30 ns a row, and the first line is four times that, with decoding and the window. In a profile of 15 sorting jobs, the sort's own classes had about a tenth of the tasks' samples, and decoding alone nearly as much.

## Wrong guesses

- **That a later key could be read straight from its pages.** In sorted order those reads miss the cache, and they cost nearly as much as permuting all the columns. Such a key is now read in the rows' own order first.
- **That an operator is only asked to spill between its own requests for memory.** An aggregate needs memory in order to spill, so it can ask the very operator that asked it. The batched aggregate then spilled twice, and lost the
  groups of the first time. Its differential test found that only once this sorter had changed the pattern of requests. `PartitionRows` had the same flaw.

## Not done

- Merge joins and the Parquet writer still got unsafe rows. [They read pages now](paged-rows.md).
- Spills are encoded row by row.
- A string key is read for each row, although a block's dictionary could be ranked once. That is the largest part of the second line's sort.
- The gain of `StringViews` was not measured by itself here. The prototype's, with faster dates, was 13 s of the night's 487.
