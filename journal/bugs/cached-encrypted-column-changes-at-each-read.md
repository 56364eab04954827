# A cached encrypted column changed at each read

**How it showed.** All tokens from `aes_encrypt` differed between two reads of a cached frame.

**Cause.** The frame was not kept, because Spark calls that function deterministic.

**Fix.** The cache is skipped only for a short list of expressions: see [cached files](cached-files-are-read-again-after-a-setting.md). `Stage.isDeterministic` knows the function too.

**Test.** `StockProgramsTest`, with `caches.py`.

**Cost.** As for cached files.
