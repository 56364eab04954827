# A library's class shadowed the program's own

**How it showed.** `routes.jar` got the older class `Tariff` of `geo.jar`, but not if that was renamed `zones.jar`.

**Cause.** Shipped files were sorted by name, and so was the class path.

**Fix.** A job keeps its files in the order given, with the program first. The class path and Python's path follow that, and then have what the program added, by name.

**Test.** `StockProgramsTest.aJarsOwnClassPrevailsOverALibrarys`.

**Cost.** The same files in another order make another job, which is run anew.
