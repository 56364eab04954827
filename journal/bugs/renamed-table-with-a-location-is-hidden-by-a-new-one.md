# A renamed or cloned table of Spark's own catalog was hidden by a new table of the pool

**How it showed.** A program renamed a table with a `LOCATION`, and then appended to its new name with `saveAsTable`. That made a table of the same name in the pool, so later reads missed the earlier rows.

**Found by.** A tester who compared programs with stock Spark.

**Cause.** [An earlier fix](spark-catalog-names-other-tables.md) remembered which names it had left to Spark. A rename or a clone makes a name in another way.

**Fix.** `SessionCatalogNames` asks Spark's own catalog, if that has started. A rename onto a name that the other catalog has is refused.

**Test.** `programs/stock/names.py` in `StockProgramsTest`.

**Cost.** None.
