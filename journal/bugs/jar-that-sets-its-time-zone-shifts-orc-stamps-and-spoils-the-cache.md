# A jar that set its time zone read shifted ORC stamps, and spoilt the cache

**Found by:** testing of the fixes to programs and saves.

**How it showed.** The jar wrote an instant to ORC, and read it back nine hours early. Another job then read the same from the cache.

**Cause.** ORC's reader goes by its JVM's zone. A copy can be filled in the program's own JVM, whereas Spark reads in executors, and the copy's name did not have that zone.

**Fix.** A program reads files in place while its JVM's zone is not that of its tasks. A copy's name also has the zone, unless that is UTC.

**Test.** `SparkSubmitTest.aJarsSessionHasTheZoneThatItsJvmHasWhenItBegins`.

**Cost.** Such a jar's shuffles of files are not coded.
