# `locale=de` turned codes with points into numbers

**Found by** testing of the operator's tools and the store.

**How it showed.** The articles `10.20.300` and `1.020.300` both became 1020300.

**Cause.** The pattern for grouped numbers allowed India's groups of two digits in every locale, and the question about `1.001` covered only values with a single point.

**Fix.** A text is a number only if [its style](../number-styles.md) would print its marks there, so that column stays text. A column whose values all have the same number of points and no decimals, as addresses do, needs `--schema`.

**Test.** `ExactLoadTest.codesWithPointsAreNoNumbersInAnyLocale`, which fails on 0.6.0.

**Cost.** A first load whose German amounts all lie between one million and one billion needs `--schema`.
