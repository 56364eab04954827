# Open: Two odd spellings of numbers are not kept as text

**How it shows.** The folders `v=1` and `v=1.` become one value. And in UTF-16 JSON, the number `1.10` becomes `1.1` in a column that `--schema` makes a `STRING`.

**Cause.** The check for folders that are equal as numbers misses a trailing point. JSON in other encodings than UTF-8 goes through a parser that does not keep a number's text.

**State.** Open. No fix has been tried yet.

**For users.** Give such a folder's column the type `STRING` with `--schema`, and convert JSON to UTF-8.

**Test.** `known-bugs/run odd-spellings-of-numbers-are-not-kept` is expected to fail.
