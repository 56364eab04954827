# An append took the thousands of a German file for decimals

**Found by** testing of suspected wrong answers.

**How it showed.** A file with semicolons and the amounts `1.234` and `980` was refused by itself, but an append stored 1.234.

**Cause.** Only a load that inferred its types asked whether a point marks decimals or thousands.

**Fix.** Appends and syncs ask [the same question](../number-styles.md). A table notes which decimal mark its files of each separator have had, and that answers it for later ones.

**Test.** `RememberedOptionsTest.anAppendAsksAboutPointsThatMayMarkThousands`, which fails on 0.6.0. `pointsOfATableOfAnEarlierReleaseStayDecimals` shows that a sound table goes on unasked.

**Cost.** None in passes, unless a file is in doubt.
