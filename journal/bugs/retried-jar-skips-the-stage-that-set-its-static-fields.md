# A retried jar skipped the stage that set its static fields

**Found by** testing of suspected losses and wrong answers.

**How it showed.** The retry reused the maps that had set a field, so the later tasks in its new executors read 0.

**Cause.** A reused map's mark for static fields was heeded only after a lost driver, and only once the action had ended.

**Fix.** The mark now names the executors' tenure, which is one try under one driver. A stage with another tenure's mark is mapped again under a new name, before any reader starts.

**Test.** `ForeachTest#aJarThatStartsAgainRunsTheMapsThatSetItsStaticFields`, which kills the first try.

**Cost.** A jar with such fields reuses none of its functions' maps in a restart or a retry. The old outputs are first found and delivered, and any missing ones are mapped twice, since the marks are read only when the shuffle is ready.
