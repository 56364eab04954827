# A night's name matched the id of another night

**How it showed.** `--night 7` took a later night whose id began with 7. So `get` could deliver, and `cancel` could stop, another night than the one that was named.

**Cause.** `Lookup` took the latest night that had that name or whose id began so.

**Fix.** Names come first, and an id needs the eight characters that `carpool history` shows.

**Test.** `LookupTest`. It was seen to fail without the fix.

**Cost.** A shorter start of an id is no longer accepted.
