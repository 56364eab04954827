# A library's class shadowed the program's own

**How it showed.** `routes.jar` got the older class `Tariff` of `geo.jar`, but not if that was renamed `zones.jar`.

**Cause.** Shipped files were sorted by name, and so was the class path.

**Fix.** A job keeps its files in the order given, with the program first. The class path and Python's path follow that, and then have what the program added, by name. Order by name was still wrong for the zips that a notebook adds: its tasks took a module from the first by name. A Python worker now puts the latest first, as PySpark's own does.

**Test.** `StockProgramsTest.aJarsOwnClassPrevailsOverALibrarys`, and `eachNotebookHasItsOwnModules` for the zips.

**Cost.** The same files in another order make another job, which is run anew.
