# A retry kept rows that were made from a file which had since been corrected

**Found by** testing of suspected losses and wrong answers.

**How it showed.** A program priced parcels by a draft tariff and failed. The tariff was replaced, and the retry with the same `--run-id` saved invoices at the draft's price.

**Cause.** Every retry inherited the salt of the stages that call users' code, even after the program's own error, when someone has probably changed something.

**Fix.** `NextRecords` takes a new salt if the earlier attempt had reached the program's code and failed by no fault of the pool's. A kill, another fault, a cancellation and a streaming job keep their reuse.

**Not chosen.** Recording the files that a task opens would miss databases and subprocesses.

**Test.** `RunIdTest#aRetryReusesAProgramsFunctionsUnlessItHasFailedByItself`.

**Cost.** Such a retry maps again every stage that calls a function, draws random values or reads files outside the pool, and those after it. Stages of plain SQL on tables are still reused. This narrows P5. It was not timed.
