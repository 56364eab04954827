# A streaming job took the map outputs that a job of another name had left

**How it showed.** By reading, and then in a unit test. `billing_monday` fails or is cancelled, and its maps are kept. `billing_tuesday` has the same mapper and table, and the mapper reads
today's rates from a database. It took Monday's maps. So did each later day's job, since the failed record protects the stage and every use renews it.

**Cause.** A stage's name held the job's name only with `--no-share`. That did little harm while the next night deleted such stages, but [they are now a cache](../stage-cache.md).

**Fix.** A job that runs a script, or a function that may give other values each time, such as `reflect` or `aes_encrypt`, has its name in those of its stages (`JobPlan.mayShareStages`).

**Test.** `NightPlanTest`.

**Cost.** Such a job shares no stage with the others of its night.
