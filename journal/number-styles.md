# One test says what a number is

## The problem

Four patterns said which texts with points and commas are numbers, and first loads and appends applied different ones. Three wrong answers came from the gaps between them:
[a remembered locale](bugs/remembered-locale-multiplies-decimal-points.md), [an append of German thousands](bugs/append-takes-german-thousands-for-decimals.md) and [dotted codes](bugs/locale-turns-dotted-codes-into-numbers.md).

## The design

`NumberStyle.reads` is the only pattern. A text is a number in a style if each of its marks stands where that style would print it. The pass that checks every value also notes whether a column has one that only its own style reads (`NumberMarks`).
If it has none, as with `1.234` and `980`, the first of these that applies decides:

1. The command's `locale`, or `--schema` where numbers are read with decimal points.
2. The file's other columns of numbers. They must all agree.
3. The table's earlier files with the same separator. For a table of an earlier release, all its loads must have had that separator and mark.
4. A point marks decimals if the separator is no semicolon, and no value has a decimal comma.

Otherwise the load asks. Loads make no further pass unless they reach the last step, and a first load with semicolons makes up to two fewer than before.

Four sets of variants, 250 files in all, were loaded and appended by this code and by 0.6.0. The same files loaded, with the same rows. Three refusals named another cause, which showed that a malformed value was taken for evidence. It no longer is.

| Option | Why not |
|---|---|
| Dropping a remembered locale for another separator | `"1,125"` would then be 1125 |
| Demanding a decimal comma in each column that has points | A German table's nightly file of whole amounts would be refused |
| Asking about every column with thousands and no decimals | `980`, `2.500` and `1.020.300` under a stated locale loaded rightly before. Only a column of one shape is asked about, as `1.001` always was |
| Judging each file of a load alone | A quiet day whose only amount is `1.234` would fail a load that its other days explain |
