# Open: A CSV file's first line that could be a header or a row can be misjudged

**How it shows.** A file with no header begins `A17,x` and goes on `18,y`. Its first row becomes the columns' names. In the same way, a lone file's header is loaded as a row if `--schema` renames every column and makes each a `STRING`.

**Cause.** Without `--option header`, `load` takes text above numbers for a header. A headerless file can have the very same bytes.

**State.** Open. Three rounds of fixes made `load` ask for the option wherever a file gives reason for doubt. What is left could be ended only by demanding the option for every CSV file, and ordinary exports must load without one.

**For users.** Give `--option header=true` or `false`.

**Test.** `known-bugs/run csv-first-line-that-could-be-either-is-misjudged` is expected to fail.
