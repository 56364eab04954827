# Four habits of ordinary CSV files

Each of these should load like the clean file, or be refused with the cause. In 0.5.0 the first was refused although its meaning is plain, and the others changed the table silently.

| The file has | 0.5.0 | Now |
|---|---|---|
| Spaces around headings | Refused | Loads (`CsvPadding`) |
| A row of only separators | A row of NULLs | Refused, with an option for each reading |
| A row of units | Numbers became text | Refused |
| Decimal commas between semicolons | Numbers became text | Refused, and `--option locale=de` gives decimals |

**Spaces.** Spark has one option for each side, which trims headings and values alike. Setting it whenever a heading has spaces would change an indented note. So names are always trimmed, and values only if each has spaces just where its heading has. A mixture is still refused. That takes one more pass for each side, over padded files only.

**Empty rows.** Dropping them was the first thought, but pandas and DuckDB write a row of NULLs in just this way. Only a file that Spark named is beyond doubt. The scan of the quotes finds them, so there is no new pass.

**Units.** The first row counts as units if it has no number or date at all, and has a word above a column that otherwise has no text. A code such as `A17` and a mark such as `n/a` are not words. A real row such as `Ann,absent` is refused too, and needs `--schema`. Skipping the row unasked was rejected for that reason.

**Decimal commas.** `1,2` may be a list, and `1,250` may be thousands, so the loader does not guess. Spark reads a locale's numbers only into decimals and never infers those, so the option alone used to change nothing. `CommaNumbers` now infers `DECIMAL(18, s)`. The pass ends at each column's first other value, and comma-separated files do not have it.

**What 68 rewritten forms of one file found.** The first version missed three: a quoted value with no space before it in a padded file, a row of units that has only `-`, and spaces between thousands. Dates such as `01/03/2026`, a row of totals and cells such as `n/a` still load as the text that they are.
