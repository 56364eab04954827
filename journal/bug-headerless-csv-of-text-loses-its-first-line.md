# Open: A CSV file of text with no header loses its first line

**How it shows.** A file with the lines `ann,oslo`, `bob,bergen` and `cat,tromso` loads as two rows, in columns named `ann` and `oslo`.

**Cause.** `load` asks for `--option header` only if something shows that the first line is a row. Distinct words look like names.

**State.** Open. [An earlier fix](bug-csv-first-line-is-misjudged.md) asks for `--option header` where something shows that the first line is a row, which does not cover this case.

**For users.** A lone CSV file of distinct text with no header loses its first line. Give `--option header=false`.

**Test.** `known-bugs/run headerless-csv-of-text-loses-its-first-line` is expected to fail. [Its folder](../known-bugs/headerless-csv-of-text-loses-its-first-line/README.md) has the full description.
