# `load` cut nanoseconds, and turned half a character into `?`

**How it showed.** Three loads succeeded and made two values one: Parquet with `INT96` times that differ in nanoseconds, CSV with such times and a `timestampFormat`, and JSON with a surrogate that has no partner.

**Found by.** A tester who used the pool as a client would.

**Cause.** Only `INT64` times were checked, no text was checked once it had a format, and JSON's strings were not looked at.

**Fix.** All three are found before anything is stored. Such CSV times are inferred as strings, and are refused for a `TIMESTAMP`. The others are refused, and the message names the option that accepts the change, since no type could keep those values.

**Test.** `nanosecondsInInt96OrInAFormatAreNotCut` and `halfACharacterInJsonIsRefused` in `ExactLoadTest`.

**Cost.** One more pass over the `INT96` columns of files that Spark did not write, and JSON's strings are decoded in the pass that checks them. This was not measured.
