# JSON values whose key was spelt in another case became NULL

**How it showed.** Appending `{"WeightGrams": 700}` to a table with `weightGrams` stored NULL.

**Cause.** The loader matched keys without regard to case, and Spark's parser matches them exactly.

**Fix.** `JsonRecords` compares every key with the columns exactly, at every depth. The refusal names both spellings, and a `--schema` in the file's
spelling appends it. A key that comes twice in one object is refused too.

**Test.** `ExactLoadTest.jsonKeysInAnotherCaseAreNamed`.

**Cost.** None in time for an append, where this pass replaces two others.
