# Casting a decimal with over 18 places to an integer crashed

**How it showed.** `CAST(fee AS BIGINT)` on a `DECIMAL(38,20)` threw `ArrayIndexOutOfBoundsException` if one block had only tiny values. In a `DECIMAL(38,18)`, 0.999999999999999999 became the `INT` 0, where Spark gives 1.

**Found by.** Testing of the executor's operators.

**Cause.** `DecodedColumn.getDecimal` gave a wide decimal as a long if its block stored longs. Spark reads wide decimals as `BigDecimal`s, and its casts treat the two forms differently.

**Fix.** It gives a `BigDecimal`, whatever the block stores.

**Siblings.** In an aggregate, `CompactArithmetic` gives a product as a long. Casting that to 20 places and then to `BIGINT` crashed too. Such an expression is now left to Spark's arithmetic.

**Test.** `ValuesTest.wideDecimalsAreCastAsInSpark`.

**Cost.** Reading a decimal of over 18 digits allocates a `BigDecimal`, as in Spark, and an aggregate's arithmetic on it no longer uses longs. It was not timed.
