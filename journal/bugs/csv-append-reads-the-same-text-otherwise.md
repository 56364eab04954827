# A CSV append read the same text otherwise than the first load

**How it showed.** A load of `1, Oslo` with `--schema` kept the space, and an append without it did not, so a table had two Oslos. After a load with `--option locale=de`, an append without it read `1.500` as one and a half.

**Cause.** Each load judged its files alone.

**Fix.** A table notes how its loads have treated the spaces on each side, and their locales (`EarlierOptions`). An append without the option does the same. A table that has had both decimal marks asks for the locale.
Removing the spaces with `--schema` too would have been simpler, but would have split the keys of the tables that have kept them. For a table of an earlier release, its segments' records give the options.
They do not say whether a file had spaces to keep, so such a table asks once.

Two more faults of the same rules:

- `carpool.csv.skip-empty-rows` looked at the parsed row, and so also dropped `NA,NA` under `nullValue=NA`. Spark's tokenizer replaces an empty field by the `nullValue`, so reading the fields as text does not tell the two apart either.
  A second reader in step with the first loses its place under `DROPMALFORMED`. The parser now notes whether the record had any text.
- Under the header `id, note`, any number of spaces passed for layout, and a value lost its own indentation. A text must now have just the spaces of its heading, or fill the same width. Otherwise the load asks.
