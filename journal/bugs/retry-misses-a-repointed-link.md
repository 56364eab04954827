# A retry kept a program although a link that it had resolved led to other data

**How it showed.** A script read from `Path("data/current").resolve()`. Another job of its night failed, someone pointed `current` at corrected data, and the retry exited with 0 and kept the old answer.
The same happened with the sizes that `os.scandir` gives, with reads by a module of the user's whose name begins with `carpool_`, and with a module that arrived in a folder which the script had added to `sys.path`.

**Found by.** A tester of [the fix for a program's own reads](retry-misses-what-a-programs-own-code-read.md).

**Cause.** A version followed links, and all folders had the same one. `os.readlink`, an entry's `stat` and the import system's listings were not watched. Carpool's own modules were told by their prefix.

**Fix.** A link's version includes where it leads. A program's own `os.scandir` counts as a look at each entry. An import counts as a listing of each folder that the script has added to its path. Carpool's modules are named one by one.

**Holes in that fix.** A second tester found a link that is entered by `os.chdir` or left by `..`, a module that arrives within a package, and a choice among folders by their times. A package's folder now counts as listed, and the others make the program incomparable.

**Test.** `StockProgramsTest.eachWayInWhichAScriptReadsIsNoticed`, and `InputRecorderTest.aLinkThatLeadsToAnotherFolderHasAnotherVersion`.

**Cost.** A retry refuses a script that scanned a folder of over 200 entries itself, or one in which any entry has changed. So it does after any new file in a folder that the script added to its path. A task's import that finds nothing is still not noticed.
