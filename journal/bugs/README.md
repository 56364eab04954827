# Bugs

One page for each bug. [The known issues](../../README.md#known-issues) say how to avoid the open ones.

## Open

- [Open: a job waits 90 s for the holders of a chunk](job-waits-90-seconds-for-a-chunks-holders.md)
- [Open: A program fails if it changes exactly one byte of its copy of an added file](one-changed-byte-of-an-added-file-passes-for-damage.md)
- [Open: A restarted program maps again after `rand()` or a sample without a seed](restarted-program-maps-again-with-bad-lines-or-rand.md)
- [Open: Small shuffles send more than 1.5 times their computed load](small-shuffles-exceed-their-load.md)
- [Open: `carpool reference` fails for a program that has removed the files which it read](some-programs-have-no-reference.md)

## Stated limits

- [A ZooKeeper server that is resumed from an old snapshot of its memory can lose a confirmed change](keeper-resumed-with-old-memory.md)
- [A task on a frozen machine can write after it wakes, unless the machine is fenced](paused-task-writes-after-it-wakes.md)
- [A pipeline fails if its `grep` is behind a function or a variable, and matches nothing](grep-under-another-name-fails-its-pipeline.md)
- [A program finds that its catalog is called `carpool`, and not `spark_catalog`](default-catalog-is-called-carpool.md)
- [A jar's cache holds copies of its objects, and not the objects themselves](cached-objects-are-copies.md)
- [Other tools can see half of a killed save](other-tools-see-half-of-a-killed-save.md)
- [A program sees no metrics of its shuffles, its caches or its plans' operators](program-sees-no-shuffle-or-plan-metrics.md)

## Fixed

- [A sync deleted an archived day whose folder still had an empty marker file](sync-deletes-an-archived-day-that-has-an-empty-marker-file.md)
- [A restarted program completed without its save, on S3 with rights on the target alone](restarted-save-on-s3-skips-its-rows-under-a-narrow-policy.md)
- [An append forgot its time zone when it dropped a date format too](append-forgets-its-time-zone-when-a-date-format-is-dropped-too.md)
- [`show()` of a stamp was refused in a retry on a later date](show-of-a-stamp-is-refused-on-a-later-date.md)
- [The files that a principal's sink left reached the job's output](principals-task-files-reach-the-output.md)
- [A wide pod could store no new table while one of its nodes was down](wide-pod-loads-nothing-while-a-node-is-down.md)
- [A stream that had waited had old tables and a new checkpoint](waiting-stream-has-old-tables-and-a-new-checkpoint.md)
- [`--sync --delete` with `modifiedAfter` deleted days that the source still had](sync-with-a-file-filter-deletes-days-that-the-source-has.md)
- [A sync with a corrected option kept the rows that were misread](sync-with-a-corrected-option-keeps-the-misread-rows.md)
- [A sync kept the old rows of a day that was rewritten as a file of no bytes](sync-keeps-the-old-rows-of-a-day-that-was-rewritten-empty.md)
- [A sync kept misread rows if the correction was to remove the wrong option](sync-keeps-misread-rows-after-a-wrong-option-is-removed.md)
- [Every sync added the rows of a `DECIMAL` partition again](sync-doubles-the-rows-of-decimal-partitions-each-time.md)
- [Sums that shared a wide decimal did not compile, and their filter lost its guard](sums-that-share-a-wide-decimal-lose-their-filters-guard.md)
- [In a queue with a small cap, one sick node hung a job](stuck-task-in-a-queue-with-a-small-cap-is-awaited-for-ever.md)
- [A stream without state was refused for a CTE or an unpivot](stream-without-state-is-refused-for-a-cte-or-an-unpivot.md)
- [With a metastore no stream was checked](stream-with-a-metastore-is-not-checked-and-writes-its-rows-twice.md)
- [`spark-submit` withheld every variable with the word SAS in its name](spark-submit-withholds-variables-named-after-sas.md)
- [`spark-submit` stored its shell's passwords](spark-submit-stores-the-shells-passwords.md)
- [A task ran again despite `spark.task.maxFailures=1`](spark-submit-retries-a-task-despite-max-failures.md)
- [A jar found its standard input empty](spark-submit-gives-a-jar-no-standard-input.md)
- [`spark-submit --keytab` could not fetch files from HDFS](spark-submit-fetches-its-files-without-the-keytab.md)
- [`spark-sql` took the first of two `--hiveconf` values](spark-sql-takes-the-first-of-two-hiveconf-values.md)
- [`spark-sql` printed rows twice after a fault](spark-sql-prints-rows-twice-after-a-fault.md)
- [`spark-sql` exited with 1 after its INSERT, if a restart logged another time](spark-sql-exits-1-after-its-insert-if-a-restart-logs-another-time.md)
- [A sink that wrote a log failed after it had delivered its rows](sink-that-writes-a-log-fails-after-delivering-its-rows.md)
- [A setting that was changed after `cache()` missed the action that filled the cache](setting-after-cache-misses-the-action-that-fills-it.md)
- [After an accepted backup, a script resumed where the backup was](script-resumes-from-an-accepted-backup-and-repeats-inserts.md)
- [With one of S3A's committers, a speculative copy cut a saved file short](save-with-an-s3a-committer-loses-rows-to-a-speculative-copy.md)
- [A save to HDFS with `dfs.replication=1` failed after minutes](save-to-hdfs-fails-after-the-program-asks-for-one-replica.md)
- [A save to CSV refused two columns of one name](save-to-csv-refuses-two-columns-of-one-name.md)
- [`saveAsTable` refused a partition column in another case](save-as-table-refuses-a-partition-column-in-another-case.md)
- [`saveAsTable` failed on a partition column with a space](save-as-table-fails-on-a-partition-column-with-a-space.md)
- [A run waited without end once a crew had been killed](run-waits-for-ever-when-the-crew-is-killed.md)
- [`carpool run` ignored the metastore in `$SPARK_CONF_DIR`](run-ignores-the-metastore-of-spark-conf-dir.md)
- [With `--trust rolling`, the loss of a recent day passed if dates ended in the year](rolling-source-doubles-a-recent-day-whose-date-ends-in-the-year.md)
- [The Ansible role stopped the pool under a running job, if 100 others came after it](role-upgrades-under-a-job-that-is-100-nights-old.md)
- [A retry's rows had the first attempt's job group](retry-stamps-rows-with-the-first-attempts-job-group.md)
- [A retried program that took its watermark from its database skipped rows](retry-skips-rows-of-a-program-that-asks-its-database-for-the-time.md)
- [A retry on a later date computed another day from a cached stamp](retry-on-a-later-date-computes-another-day-from-a-cached-stamp.md)
- [A late retry of `spark-sql` was taken for another task's, and inserted twice](retry-of-spark-sql-takes-another-tasks-record-and-inserts-twice.md)
- [The retry of a night of 0.5.0 ran a complete restartable program again](retry-of-a-night-of-0-5-0-repeats-a-restartable-program.md)
- [A retry kept rows that were made from a file which had since been corrected](retry-keeps-rows-made-from-a-file-that-was-corrected.md)
- [After an accepted backup, a retry ran a complete program again](retry-after-an-accepted-backup-repeats-a-complete-program.md)
- [A retried stream stamped its rows after the time of the jobs that needed it](retried-stream-stamps-rows-after-its-nights-clock.md)
- [A retried program that logged the time missed the rows that had just been stamped](retried-program-with-the-real-clock-misses-backdated-stamps.md)
- [A retried program that ran past midnight stamped a date that its report did not look for](retried-program-that-runs-past-midnight-is-missed-by-its-report.md)
- [A retried program whose SQL was in a file missed the rows of the program that it needed](retried-program-misses-stamps-if-its-sql-is-in-a-file.md)
- [A retried jar skipped the stage that set its static fields](retried-jar-skips-the-stage-that-set-its-static-fields.md)
- [After a restore of only the keepers, the pool answered from their old catalog](restored-keepers-answer-from-their-old-catalog.md)
- [A reply to the row of a hot key ran out of memory](reply-to-a-hot-key-runs-out-of-memory.md)
- [A reply made a join fail on folders that Spark prunes](reply-makes-a-join-fail-on-folders-that-spark-prunes.md)
- [Repeating an earlier night's command destroyed a later night's output](repeated-command-of-an-earlier-night-destroys-a-later-output.md)
- [A table's remembered locale multiplied the decimals of an English file by 1,000](remembered-locale-multiplies-decimal-points.md)
- [The reference of a program that called a procedure left an Iceberg table unreadable](reference-of-a-procedure-breaks-an-iceberg-table.md)
- [A query with `uuid()` read two copies of one path, and missed its own sums](query-with-uuid-reads-two-copies-of-a-path.md)
- [The query that made the pool copy a table found no row equal to its own maximum](query-that-fills-the-cache-misses-its-own-maximum.md)
- [The Python workers of jobs with library jars worked in one shared folder](python-workers-of-jobs-with-libraries-share-a-folder.md)
- [Python's workers were reused although the job forbade it](python-workers-are-reused-although-the-job-forbids-it.md)
- [A script's JVM did not have its variables](pyspark-sql-does-not-see-the-submitters-variables.md)
- [A program with a stream brought back a dropped day](program-with-a-stream-brings-back-a-dropped-day.md)
- [A program that exited with 75 was retried on its old stages](program-that-exits-with-75-is-retried-on-its-old-stages.md)
- [An overwrite on S3 needed rights outside its target](overwrite-on-s3-needs-rights-outside-its-target.md)
- [One node that was away for a moment in `prepare` made the night copy all its large outputs](one-absent-node-in-prepare-makes-the-night-copy-its-outputs.md)
- [A notebook's first write ran twice if its server was killed](notebooks-first-write-runs-twice-after-its-server-is-killed.md)
- [A driver kept a far too high rate of the link, night after night](narrowed-link-goes-unnoticed-night-after-night.md)
- [A multi-insert with two dynamic overwrites failed halfway](multi-insert-with-two-dynamic-overwrites-fails-halfway.md)
- [The `MERGE` that made the pool copy its source inserted a key that its target had](merge-that-fills-the-cache-inserts-a-key-that-exists.md)
- [A `MERGE` into Iceberg could not read a table of the pool](merge-into-iceberg-cannot-read-a-table-of-the-pool.md)
- [`locale=de` turned codes with points into numbers](locale-turns-dotted-codes-into-numbers.md)
- [`load` took a half-written file whose name began with `_` and had a `=`](load-takes-a-hidden-draft-whose-name-has-an-equals-sign.md)
- [A job waited for executors as long as later jobs kept another set busy](later-jobs-pass-one-that-waits-for-executors-without-end.md)
- [A late retry gave Monday the answer of Tuesday](late-retry-reads-a-table-that-the-next-night-made-anew.md)
- [Killing a retry of `spark-submit` cancelled the job under the first command](killed-retry-of-spark-submit-cancels-the-first-attempt.md)
- [A save behind Kerberos was copied into the pool, where any other user could get it](kerberos-save-is-copied-where-others-can-get-it.md)
- [Keepers whose disks were busy lost their leader, and could not elect another](keepers-on-slow-disks-never-elect-a-leader.md)
- [`-Duser.timezone` moved Python's datetimes](jvm-time-zone-flag-moves-pythons-datetimes.md)
- [A jar's Python helper could not start under a pipe or a terminal](jars-python-helper-cannot-start-under-a-pipe-or-terminal.md)
- [A jar that set its time zone read shifted ORC stamps, and spoilt the cache](jar-that-sets-its-time-zone-shifts-orc-stamps-and-spoils-the-cache.md)
- [A jar that set its default time zone got other dates](jar-that-sets-its-default-time-zone-gets-other-dates.md)
- [A jar that polled its input found it empty](jar-that-polls-its-input-finds-it-empty.md)
- [A jar lost its static fields when it made a session](jar-loses-its-static-fields-when-it-makes-a-session.md)
- [A jar lost its static fields on a node that tested as slow](jar-loses-its-static-fields-on-a-node-that-tests-as-slow.md)
- [A jar lost its static fields after it cancelled an action](jar-loses-its-static-fields-after-it-cancels-an-action.md)
- [An index that did not fit on the disks failed a small program](index-that-does-not-fit-fails-a-small-program.md)
- [An index repeated a UDF at each action on one frame](index-repeats-a-udf-at-each-action-on-one-frame.md)
- [An index of over 128 slices lost rows for good once a filtered job read it](index-of-many-appends-loses-rows-after-a-filtered-job.md)
- [The pool's tables hid Iceberg's session catalog](iceberg-session-catalog-is-shadowed-by-the-pools-tables.md)
- [After a key was widened, an Iceberg job used an earlier job's equality deletes](iceberg-job-gets-an-earlier-jobs-equality-deletes.md)
- [`get` crashed after a save to a folder called `_stdout`](get-crashes-after-a-save-to-a-folder-called-stdout.md)
- [The pool's own traffic made sound nodes look dead or slow](full-ports-make-sound-nodes-look-dead.md)
- [A folder's number with too many digits for its `DECIMAL` was loaded as NULL](folder-value-too-large-for-its-decimal-becomes-null.md)
- [A failed action dropped what its finished tasks had counted](failed-action-drops-what-its-finished-tasks-counted.md)
- [State inside the JDK was lost with an executor or a driver, without an error](executors-state-is-lost-without-an-error.md)
- [`spark.executorEnv.PYTHONPATH` was dropped](executor-pythonpath-is-dropped-so-tasks-import-another-module.md)
- [`$PATH` in `spark.executorEnv.PATH` broke every `TRANSFORM`](executor-path-with-dollar-path-breaks-transform.md)
- [`spark.executorEnv` reached only Python's functions](executor-env-does-not-reach-transform.md)
- [Evicted copies filled the disks under a running program](evicted-copies-fill-the-disks-under-a-running-program.md)
- [Dropped rows stayed in kept runs for eight days](dropped-rows-stay-in-kept-runs.md)
- [The default coding repeated a UDF's side effects](default-coding-repeats-the-side-effects-of-a-udf.md)
- [A default catalog was refused without a metastore](default-catalog-is-refused-without-a-metastore.md)
- [The copy of an object could reach a user who may see only its status](copy-of-an-object-reaches-a-user-who-may-only-see-its-status.md)
- [`connect` went on with a server of other settings](connect-goes-on-with-a-server-of-other-settings.md)
- [Listing a table for the cache made a join fail on partitions that Spark never reads](cached-table-fails-a-join-on-partitions-that-spark-prunes.md)
- [An Azure shared access signature reached the event log](azure-sas-token-reaches-the-event-log.md)
- [An append that spelt its partitions differently brought back dropped days](append-with-other-spelling-of-folders-brings-back-dropped-days.md)
- [An append took the thousands of a German file for decimals](append-takes-german-thousands-for-decimals.md)
- [An append made every value of a partition column NULL if the first load had only the folder of nulls](append-after-a-null-partition-loses-its-folders-values.md)
- [`run --again` reused an index's runs if the job's filter cut through a slice](again-reuses-an-index-under-a-filter-on-days.md)
- [`run --again` left the old runs of a paused node, and later jobs read them](again-leaves-the-old-runs-of-a-paused-node.md)
- [Files on a disk that came back were neither checked nor deleted](files-of-a-returned-disk-were-forgotten.md)
- [A program could not list its global temporary views](global-temporary-views-could-not-be-listed.md)
- [An undo that one test left running changed the next test's fault](undo-ran-on-into-the-next-test.md)
- [An append doubled rows that had moved to another day and changed](append-doubles-rows-that-moved-and-changed.md)
- [A cache could not be merged if its constant had a field that is computed on first use](cache-of-a-constant-with-a-lazy-field-is-refused.md)
- [A cache could not be merged if it referred to a singleton that differs between nodes](cache-that-refers-to-a-lazy-table-or-a-singleton-is-refused.md)
- [A dropped copy of files broke a notebook's lazy checkpoint of an aggregate](dropped-copy-breaks-a-lazy-checkpoint-of-an-aggregate.md)
- [`load` took half of a line for a row if it could not see the file's writer](half-written-line-of-an-unseen-writer-is-loaded.md)
- [`inputFiles()` failed on a Delta table that the program had read](input-files-of-a-delta-table-crashes.md)
- [A job failed once if the pool's copy of its files had lost a chunk](job-that-meets-a-lost-chunk-of-a-copy-fails.md)
- [Map tasks wrote beyond a node's disk budget](map-tasks-write-beyond-the-disk-budget.md)
- [A sync doubled a renamed day if the table had equal snapshots](renamed-day-among-equal-snapshots-is-loaded-twice.md)
- [An LZ4 or Snappy file that was cut after a block and a line loaded in part](snappy-file-that-is-cut-after-a-line-loads-in-part.md)
- [A stuck task that may have side effects was awaited for ever](stuck-task-with-side-effects-is-awaited-for-ever.md)
- [A random script or function that ran only once got no note that P1 cannot apply](random-script-that-runs-once-gets-no-note.md)
- [Python kept its time zone once a script had cached an RDD](python-keeps-its-zone-after-an-rdd-is-cached.md)
- [A sink lost its files if an option of its own named an unshared folder](sink-with-a-folder-option-of-its-own-loses-files.md)
- [A command that died inside a mapper's own shell script went unnoticed](mapper-that-dies-inside-a-shell-script-loses-lines.md)
- [A node with other time zone rules split one instant into two groups](node-with-other-time-zone-rules-splits-groups.md)
- [`restart` from a shell with another Java left a node down](restart-with-another-java-leaves-a-node-down.md)
- [The end of a program's process killed the children of whoever had its pid next](ended-process-kills-the-children-of-its-pids-next-owner.md)
- [A resumed dynamic overwrite replaced other partitions than its first try](resumed-overwrite-with-a-limit-replaces-other-partitions.md)
- [A metastore service that was killed in a rename left a table with no rows](metastore-killed-in-a-rename-leaves-an-empty-table.md)
- [The threads and commands that a jar's tasks left running outlived their job](threads-and-commands-of-tasks-outlive-their-job.md)
- [A job completed although an executor was lost before its tasks' shutdown hooks ran](hooks-are-lost-with-their-executor.md)
- [The files that a jar's task gave to `deleteOnExit` were not deleted](files-that-a-task-marks-for-deletion-remain.md)
- [A jar's tasks could not load a native library that an earlier job had loaded](second-run-cannot-load-its-native-library.md)
- [A library's function that a task handed to another thread missed the job's files](library-code-on-another-thread-misses-the-jobs-files.md)
- [A job's code could change a static field of Spark's libraries for other jobs](code-changes-a-librarys-static-field-for-other-jobs.md)
- [The end of a killed program cut its running maps short, and its retry reused them](end-of-a-killed-program-cuts-its-running-maps-short.md)
- [In a retry, plain SQL misses the stamps of the program that it needs](sql-in-a-retry-misses-the-stamps-of-its-program.md)
- [A script that follows a program of a retry has a later time](script-after-a-retried-program-has-a-later-time.md)
- [After `up --accept-catalog`, the pool ran a complete program again](accepted-catalog-runs-a-complete-program-again.md)
- [An accepted backup ran a complete program again, if the nodes had gone back too](accepted-backup-repeats-a-program-on-nodes-that-went-back-too.md)
- [An append to an external table registered the files that a failed job of 0.4.0 left](append-to-an-external-table-registers-unmarked-files.md)
- [A changed restartable program ran again over a path that somebody had corrected](changed-restartable-program-runs-over-a-corrected-path.md)
- [One job's `FileSystem.closeAll` closed the file systems of other jobs](close-all-closes-other-jobs-file-systems.md)
- [The threads and commands of a Python task wrote on for up to two minutes after its job](commands-of-python-tasks-outlive-their-job.md)
- [A compressed file that was cut to nothing loaded as no rows](compressed-file-that-is-cut-to-nothing-loads-as-no-rows.md)
- [`carpool connect` ignored `--conf` if a server was running](connect-ignores-conf-if-a-server-is-running.md)
- [A zstd file, or an LZ4 or Snappy file in frames, loaded in part if it was cut](cut-zstd-or-framed-file-loads-in-part.md)
- [A task's `deleteOnExit` deleted what a later job had saved there](delete-on-exit-deletes-a-later-jobs-files.md)
- [After a hook that ended its JVM's commands, every later `foreach` failed](hook-that-ends-its-commands-breaks-later-jobs.md)
- [The shutdown hooks of tasks did not run on a busy pool, or after a failure](hooks-are-skipped-on-a-busy-pool.md)
- [A node on another Java split one value into two groups](node-on-another-java-splits-groups.md)
- [The functions of two notebooks shared their working folder](notebook-sessions-share-their-working-folder.md)
- [`restart` from a shell without `JAVA_HOME` moved a node to another Java](restart-forgets-the-pools-java-home.md)
- [After the pool moved to Java 21, a retried join lost over half of its matches](retry-on-a-new-java-joins-old-map-outputs.md)
- [`rotate-secret` restarted the pool without its environment variables](rotate-secret-forgets-the-pools-variables.md)
- [After a program of a retry, a script computed another day through a default, dynamic SQL or `range`](script-after-a-retried-program-computes-today-through-a-default.md)
- [A script that started over after midnight computed another day](script-that-starts-over-after-midnight-computes-another-day.md)
- [A sync doubled a day whose folder was renamed](sync-doubles-a-renamed-day-of-an-upgraded-table.md)
- [In a retry, `TIMESTAMP AS OF now()` missed the script's own writes](time-travel-to-now-misses-the-writes-of-a-retry.md)
- [A daemon ended at its start if the Spark module's jar was missing](daemon-ends-without-the-spark-jar.md)
- [`report NAME` did not know a name that `history` showed](report-does-not-know-a-name-from-history.md)
- [In a retry, a script missed the rows of the program that it needs](retried-script-misses-the-rows-of-the-program-it-needs.md)
- [A script that started over had a time before its own earlier stamps](script-that-starts-over-turns-its-clock-back.md)
- [A setter that SQL called through `java_method` changed the executor for other jobs](java-method-changes-the-executor-for-other-jobs.md)
- [A Scala pipeline in a task missed the job's files](scala-pipeline-in-a-task-misses-the-jobs-files.md)
- [The shutdown hooks of a jar's tasks did not run when the job ended](shutdown-hooks-of-tasks-never-flush.md)
- [`--again` under a run's id computed two days at once](again-on-a-later-date-mixes-two-days.md)
- [An append after `TRUNCATE ... PARTITION` left that day empty](append-after-truncate-partition-leaves-the-day-empty.md)
- [An append doubled rows beside the unregistered files of its own process, or of 0.4.0](append-doubles-beside-files-of-its-own-process.md)
- [A retry repeated an edited program whose writes Carpool cannot see](edited-program-repeats-its-unseen-writes.md)
- [`--forget-writes` for a failed program started a script from its first statement](forget-writes-for-a-program-restarts-a-resumable-script.md)
- [A script's retry computed another day through a column's default, dynamic SQL or `range`](late-retry-of-a-script-computes-today-through-a-default.md)
- [A lost keeper put a stack trace in a program's log](lost-keeper-puts-a-stack-trace-in-a-programs-log.md)
- [A task's process pool hung with `spawn` or `forkserver`](multiprocessing-spawn-hangs-in-a-task.md)
- [A quoted CSV value lost its NUL character](quoted-csv-value-loses-a-nul.md)
- [A lost output was not made again if its program began with `DROP DATABASE IF EXISTS`](replay-refuses-to-drop-the-database-that-it-made.md)
- [`restart` from another shell took away the pool's environment variables](restart-forgets-the-pools-variables.md)
- [`--restartable` for a failed program repeated a complete one](restartable-for-a-failed-program-repeats-a-complete-one.md)
- [A script on a lake saw a later time when it was retried](retried-script-sees-a-later-time-of-day.md)
- [A retry of a program's run that was older than its last 1,000 repeated its writes](retry-of-a-forgotten-run-repeats-its-writes.md)
- [A script's retry after a failed `--again` had the date of another attempt](script-after-a-failed-again-has-another-attempts-date.md)
- [`SeveralDisksTest` waited for a chunk that never came](several-disks-test-waits-for-a-chunk-that-never-comes.md)
- [A sink lost its files if its path was relative](sink-with-a-relative-path-loses-files.md)
- [`--skip` of a corrected statement left a script with no way to resume](skip-of-an-edited-statement-strands-the-script.md)
- [Tests let go of the ports that they had chosen](tests-let-go-of-the-ports-that-they-chose.md)
- [A job that the first attempt never came to had a time before the jobs that it needs](unreached-job-has-a-time-before-its-needs.md)
- [An upgrade onto an older backup emptied the data disks of newer tables](upgrade-onto-an-older-backup-empties-unstamped-data-disks.md)
- [The warning about P6 showed after a fault, and was missing for small shuffles](warning-of-p6-ignores-faults-and-small-shuffles.md)
- [An append doubled the rows that a program had saved through a checkpoint](append-doubles-what-a-program-checkpointed.md)
- [A checkpoint did not free the stages before it](checkpoints-do-not-free-earlier-stages.md)
- [A task's command went on after its executor had died](command-outlives-its-killed-executor.md)
- [A CSV append read the same text otherwise than the first load](csv-append-reads-the-same-text-otherwise.md)
- [An idle jar lost its static fields when another job waited](idle-jar-loses-its-static-fields.md)
- [A lost driver reset a jar's static fields](lost-driver-resets-static-fields.md)
- [An aggregate lost its spilled groups when a stripe ended](spilled-groups-end-with-a-stripe.md)
- [A command that differed in an inherited variable was taken for a retry](inherited-variable-is-taken-for-a-retry.md)
- [A point that marked thousands became a decimal point](csv-thousands-point-becomes-a-decimal-point.md)
- [dbt doubled an append after its server was killed](dbt-doubles-an-append-after-its-server-is-killed.md)
- [A depot whose files all equalled another's was taken for a copy](depot-whose-files-all-equal-anothers-is-taken-for-a-copy.md)
- [`disks --remove` hung with the folder that it was to remove](disks-remove-hangs-with-its-folder.md)
- [`drop --before month=202512` removed all of 2026 if the months had no leading zero](drop-before-misorders-dates-without-leading-zeros.md)
- [`drop --before` with two columns removed later days under `hour=` or `transit_days=`](drop-before-trusts-any-outer-column-named-like-a-time.md)
- [`drop --segment ,` succeeded and dropped nothing](drop-of-no-segment-succeeds.md)
- [Dropping a table of the lake's cache broke a notebook's cached frame](dropped-lake-cache-breaks-a-notebooks-cached-frame.md)
- [A shuffle that could never fit was not refused if its table was small](expanding-shuffle-is-not-refused.md)
- [`explain` misjudged a range filter](explain-misjudges-a-range-filter.md)
- [Fills that ran at once took the lake's cache over half of the disks](fills-at-once-take-over-half-of-the-disks.md)
- [`--forget-writes` for an edited program doubled another's append](forget-writes-repeats-a-program-that-no-refusal-named.md)
- [`--forget-writes` repeated a program that no refusal had named, if a later run had had its name](forget-writes-repeats-a-program-whose-name-a-later-run-took.md)
- [A save was confirmed although its tasks wrote to disks that the machines do not share](iceberg-rows-stay-on-one-machines-disk.md)
- [A job that shared a scan mapped again when it was run again by itself](job-that-shared-a-scan-maps-again-alone.md)
- [A killed rename left a lake table that answered with no rows](killed-rename-empties-a-lake-table.md)
- [A partitioned lake table was read in a half-done commit, and its rows were then overwritten](lake-table-is-read-in-a-half-done-commit.md)
- [A script's retry after midnight still computed another day, in five common forms](late-retry-of-a-script-still-computes-another-day.md)
- [`load --all` refused every table because of one link](load-all-refuses-every-table-for-one-link.md)
- [A lost chunk of a copy of files failed every later job](lost-chunk-of-a-cache-fails-every-later-job.md)
- [A new run appended beside the unregistered files of a failed try](new-run-appends-beside-unregistered-files.md)
- [A night that had waited past midnight was retried for another date](night-that-waited-past-midnight-is-retried-for-another-date.md)
- [`cancel --night RUN_ID` and `get --night RUN_ID` saw only the last night of that id](nights-that-share-a-run-id-hide-each-other.md)
- [Two nights without run ids mixed their tables](nights-without-ids-mix-their-tables.md)
- [A node whose own folder hung could not be replaced](node-whose-folder-hangs-cannot-be-replaced.md)
- [A notebook's save stayed half done after its node was lost](notebooks-save-stays-half-done-after-its-node-is-lost.md)
- [A relative path in a jar's task missed the job's files, and found other jobs'](relative-path-misses-a-shipped-file.md)
- [A replay listed a folder's new file, read only the old rows, and archived that file](remade-program-archives-new-files-of-the-folder-that-it-read.md)
- [A program that ran for its lost output was told that another change was done](replay-takes-another-change-for-done.md)
- [A program that was run again after a cancel, or after its own failure, mapped again whatever parsed a timestamp](rerun-maps-again-whatever-parses-a-timestamp.md)
- [A script's retry after midnight computed another day](resumed-script-reads-the-clock-anew.md)
- [After `--again`, a retry had a third time](retry-after-again-has-a-third-time.md)
- [An unchanged retry ran a complete program again once a table had grown](retry-after-an-append-repeats-a-complete-program.md)
- [A script's retry brought back a partition that its user had dropped](retry-brings-back-a-dropped-partition.md)
- [A retry gave the present time to the jobs that its first attempt had not planned](retry-gives-a-new-time-to-jobs-that-had-not-run.md)
- [The retry of a run older than 100 nights computed another day](retry-of-a-forgotten-night-computes-another-day.md)
- [A retry doubled the append of a program that had failed in 0.1.0](retry-repeats-the-append-of-a-program-that-failed-in-0-1-0.md)
- [A second late retry repeated the program that the first had refused](second-late-retry-repeats-a-complete-program.md)
- [A stalled acker was taken for a slow link](stalled-acker-is-taken-for-a-slow-link.md)
- [A jar's tasks lost their static fields after `addFile`](static-fields-are-lost-after-add-file.md)
- [A sync doubled rows that were changed and compacted into another partition of their day](sync-doubles-a-compaction-whose-rows-changed.md)
- [A task's temporary file missed its relative folder](tasks-temporary-file-misses-its-relative-folder.md)
- [A task used an earlier job's logins, trusted certificates and registered names](tasks-use-an-earlier-jobs-logins.md)
- [A ZooKeeper server that nobody could reach kept winning elections](unreachable-keeper-wins-each-election.md)
- [Another local user could receive the dashboard's token, and use it](another-user-receives-the-dashboards-token.md)
- [An append doubled rows that were compacted into a new partition](append-doubles-a-compaction-into-a-new-partition.md)
- [An append doubled a log that was rotated out of a partition](append-doubles-a-rotated-log-of-a-partition.md)
- [An append added the files that a program had already saved](append-doubles-files-that-a-program-saved.md)
- [An append doubled files that had moved to a sibling folder and changed](append-doubles-files-that-moved-to-a-sibling-folder.md)
- [An append doubled the files that a program had read through a link](append-doubles-what-a-program-read-through-a-link.md)
- [After an upgrade, an append gave a garbled value a second spelling](append-gives-a-garbled-value-a-second-spelling.md)
- [An append passed over a depot's file if another depot had an equal one](append-passes-over-a-depots-equal-file.md)
- [A cached RDD without any times shifted the times of an RDD that it joined](cached-lookup-gives-its-zone-to-later-rdds.md)
- [Confirming one file let another one double its rows](confirming-one-file-lets-a-compaction-through.md)
- [An LZ4 or Snappy file that was cut between two blocks loaded in part](cut-lz4-or-snappy-file-loads-in-part.md)
- [`disks --add` took the secret folder of the pool for a data folder](data-folder-in-the-pools-secret.md)
- [`disks --remove` accepted a folder that worked again](disks-remove-takes-a-folder-that-works-again.md)
- [`drop --before` removed later dates that end in the year](drop-before-misorders-dates-that-end-in-the-year.md)
- [`drop --before` removed the later days of depots with lower numbers](drop-before-removes-other-depots-later-days.md)
- [`explain` predicted too little for a broadcast that is multicast](explain-predicts-too-little-for-a-multicast-broadcast.md)
- [With `--cache`, a frame that was explained missed the rows that the program then inserted](explained-frame-misses-a-new-partition.md)
- [A failed SQL job left a password from `--set` in the nodes' logs](failed-sql-job-logs-a-password-from-set.md)
- [`--forget-writes` for a failed program ran a complete one over later rows](forget-writes-for-one-program-repeats-another.md)
- [A `Future` in a task read the resources of another job's jar](future-reads-an-earlier-jobs-resources.md)
- [`get --night RUN_ID` gave a later run's output if the night was named like that id](get-takes-a-later-night-named-like-the-run-id.md)
- [The guide's way to excuse a `grep` hid every failing status](guides-excuse-for-grep-hides-every-failure.md)
- [Hive and Joda-Time kept an earlier job's default time zone](hive-keeps-an-earlier-jobs-time-zone.md)
- [A corrected jar parsed JSON with the default values of its earlier version](json4s-uses-an-earlier-jars-defaults.md)
- [Keywords in lower case lost a job's seed and its clock](keywords-in-lower-case-lose-the-seed-and-the-clock.md)
- [A retry had a new clock and new seeds once another run had come between](late-retry-has-a-new-clock-and-new-seeds.md)
- [Monday's retry ran a complete program again once Tuesday had run](late-retry-repeats-a-complete-program.md)
- [A late write brought back a data folder that had vanished](late-write-brings-back-a-vanished-folder.md)
- [A jar's tasks found no JDBC driver once another job had used `DriverManager`](later-jar-finds-no-jdbc-driver.md)
- [`load` crashed on a machine whose name did not resolve](load-crashes-if-the-host-name-does-not-resolve.md)
- [A script that merged from a view refused a plain value from `--set`](merge-from-a-view-refuses-a-plain-value.md)
- [A new night took the date of another night with the same run id](new-night-takes-the-date-of-another-night.md)
- [A new node on another machine emptied a `scratch/` that it found](new-node-empties-a-scratch-folder-that-it-finds.md)
- [A command of an earlier release could write if it kept its session through an upgrade](old-command-writes-through-an-upgrade.md)
- [The reference of a program that an earlier release ran had other bytes](old-program-differs-from-its-reference.md)
- [A night on an older snapshot deleted the runs that `prepare` had made since](older-night-deletes-runs-that-were-prepared.md)
- [One receiver that missed multicasts sent a whole round by unicast](one-deaf-receiver-sends-a-round-by-unicast.md)
- [After one retry had failed before writing, a complete restartable program was refused](one-failed-correction-blocks-a-restartable-program.md)
- [A parallel collection in a task read the resources of another job's jar](parallel-collection-reads-an-earlier-jobs-resources.md)
- [A task's parallel stream converted some values in the pool's time zone](parallel-stream-mixes-two-time-zones.md)
- [The `datetime` values of an RDD shifted if the session's zone was set later](rdd-datetimes-shift-when-the-zone-is-set-later.md)
- [A refused retry of Monday took away Tuesday's complete run](refused-retry-takes-the-next-nights-complete-run.md)
- [A program that ran for its lost output archived new files without saving their rows](remade-program-marks-as-done-what-it-did-not-save.md)
- [`--repeat` doubled an append whose partition was not yet registered](repeat-doubles-an-append-to-a-new-partition.md)
- [A window with a reply failed on a geometry or a geography](reply-fails-on-a-spatial-column.md)
- [The claim of a `restart` lapsed with its session](restart-forgets-a-command-that-lost-its-session.md)
- [A resumed `INSERT OVERWRITE ... IF NOT EXISTS` kept only part of its rows](resumed-overwrite-if-not-exists-keeps-part-of-its-rows.md)
- [The scheduler's retry failed a night that `--keep` had finished](retry-after-keep-fails-a-finished-night.md)
- [A retry after midnight computed another day under the same run id](retry-after-midnight-computes-another-day.md)
- [A night's retry was refused if a complete script had created a table in the lake](retry-is-refused-after-a-script-creates-a-lake-table.md)
- [A retry read the clock again in `range`, in `IDENTIFIER` and behind `nvl`](retry-reads-the-clock-anew-in-range-and-identifier.md)
- [A sender whose round trips stayed long never outgrew its first share](sender-never-outgrows-its-first-share.md)
- [A value from `--set` escaped through a bound `IDENTIFIER(?)`, or through an SQL function](set-value-escapes-through-a-bound-name-or-a-function.md)
- [A value from `--set` escaped when a dynamic statement named its variable](set-value-escapes-through-a-name-in-a-dynamic-statement.md)
- [A value from `--set` became SQL after a nested call, or through `INTO`](set-value-escapes-through-nested-calls-or-into.md)
- [On a slow link, a wide pod repeated frames beyond its load](slow-link-repeats-frames-beyond-the-load.md)
- [A split window gave its rows in another order than Spark does](split-window-scrambles-sorted-rows.md)
- [A test of `${?}` hid a mapper's failure](status-in-braces-hides-a-failed-mapper.md)
- [A task's command wrote after its replacement, if only the node's daemon was paused](task-outlives-its-paused-daemon.md)
- [A job's tasks used an earlier job's services, XML schema and keys](tasks-use-an-earlier-jobs-services-and-keys.md)
- [`up` waited without a word on a system disk that hung](up-waits-for-ever-on-a-hung-system-disk.md)
- [Two sums of doubles that differed only in their brackets got one value](aggregates-ignore-the-brackets-of-doubles.md)
- [An append that named only a compacted file doubled its rows](append-of-a-subfolder-doubles-a-compaction.md)
- [A corrected night of restartable programs could not be retried](corrected-restartable-night-cannot-be-retried.md)
- [`drop` took dotted months and versions for fractions](drop-before-takes-dotted-months-for-fractions.md)
- [`drop --partition` removed a partition that its value only came close to](drop-rounds-the-partitions-value.md)
- [After one failed retry, a complete program ran again over later rows](failed-retry-lets-a-complete-program-overwrite-later-rows.md)
- [Folders with times of day got a type that Spark does not support](folders-with-times-of-day-get-an-unsupported-type.md)
- [A DataFrame that was used again read a stale copy of a lake's table](frame-reads-a-stale-copy-of-a-lake-table.md)
- [A function found no files beside its script](function-finds-no-files-beside-its-script.md)
- [The half of a line that a paused writer had flushed was loaded as a row](half-written-line-is-loaded.md)
- [An Iceberg join could not shuffle only one side](iceberg-join-cannot-shuffle-one-side.md)
- [A job that crashed executors failed a sound job that could not be kept apart from it](job-that-crashes-executors-fails-its-neighbours.md)
- [A join got other keys than those by which its folders were pruned](join-gets-other-keys-than-those-it-pruned-by.md)
- [A large aggregation of objects on a partitioned RDD ran out of memory](large-aggregate-of-objects-on-a-partitioned-rdd-does-not-spill.md)
- [After a few jobs on S3, later ones could not open the bucket](later-jobs-cannot-open-an-s3-bucket.md)
- [A mapper that died in a group with `read`, `grep` or `test` lost lines](mapper-that-dies-in-a-group-loses-lines.md)
- [A notebook's statement with several INSERTs failed if its server's session expired while it ran](notebooks-joint-inserts-fail-if-their-session-ends.md)
- [One jar's default time zone reached later jobs](one-jobs-default-time-zone-reaches-later-jobs.md)
- [One price without its trailing zero made its column a `STRING`](one-short-price-makes-its-column-a-string.md)
- [Some times in Arrow's ORC files were refused without their cause](orc-times-of-arrow-are-refused-without-a-cause.md)
- [A pandas index of consecutive ids vanished from a Parquet file](pandas-index-of-consecutive-ids-vanishes.md)
- [A password with a double quote was printed by the command line](password-with-a-double-quote-is-printed.md)
- [A program's new Spark context could stop by itself](program-finds-its-new-context-stopped.md)
- [A script and its Python functions disagreed about the time zone](python-times-shift-in-a-second-session.md)
- [A queued job was thought to fail if both holders of its scripts were drained](queued-job-whose-scripts-have-moved.md)
- [A program that ran again for its lost output deleted its saved files](remade-program-deletes-and-does-not-write-again.md)
- [A scheduler's retry applied `--repeat` to a second interruption](repeat-applies-to-a-second-interruption.md)
- [A script hung after the local metastore was started again](script-hangs-after-the-local-metastore-restarts.md)
- [A sync deleted another depot's rows if the two had one equal file](sync-deletes-a-depot-that-shares-one-file.md)
- [`TRANSFORM` could not open a shipped script](transform-cannot-open-a-shipped-script.md)
- [The lines of a Windows text file kept their carriage returns](windows-text-keeps-its-carriage-returns.md)
- [An aggregate's FILTER clause failed on rows that its own guard excludes](aggregate-filter-clause-ignores-its-guard.md)
- [An aggregate with a lambda and a long argument did not compile](aggregate-with-a-lambda-and-a-common-part-does-not-compile.md)
- [After a load in shards, an append doubled a source that was rewritten](append-after-a-sharded-load-doubles-a-rewritten-source.md)
- [A table that was dropped during an append came back with only part of the source](append-beside-a-drop-leaves-part-of-its-source.md)
- [An append doubled a file of 0.3.0 that had grown and been renamed](append-doubles-a-rotated-file-of-0-3-0.md)
- [An append doubled a nightly export that has a column with its time](append-doubles-an-export-that-has-its-time.md)
- [Casting a decimal with over 18 places to an integer crashed](cast-of-a-wide-decimal-to-an-integer-crashes.md)
- [A column and a sort key that each guard a division failed together](column-and-sort-key-lose-their-guards.md)
- [The versions 1.1 and 1.10 in a CSV file became one number](csv-versions-that-differ-become-one-number.md)
- [A data folder was closed to other users only when it was first used](data-folder-is-closed-only-at-its-first-use.md)
- [`drop --before` removed months that come later](drop-before-removes-later-months.md)
- [Before a sort, a filter failed on rows that its own guard excludes](filter-before-a-sort-ignores-its-guard.md)
- [A filter with rand() pruned no folders, and failed on their rows](filter-with-rand-prunes-no-folders.md)
- [The first sync from another folder deleted the other folders' rows](first-sync-from-another-folder-deletes-rows.md)
- [`get` asked each holder only twice](get-asks-each-holder-only-twice.md)
- [`GROUP BY` a map took its null values for zero](group-by-a-map-takes-null-values-for-zero.md)
- [HAVING did not guard a division when the key was an array or a struct](having-does-not-guard-a-group-by-an-array.md)
- [The files in a hidden `_metadata` folder were loaded as rows](hidden-metadata-folder-is-loaded.md)
- [A scan of a Hive table used an earlier job's Hadoop settings](hive-scan-uses-an-earlier-jobs-hadoop-settings.md)
- [A sound job failed on kept runs that a power cut had emptied](job-fails-on-runs-that-a-power-cut-emptied.md)
- [A job with a hot key gave other bytes than its reference, if it shared a shuffle](job-that-shares-a-shuffle-differs-from-its-reference.md)
- [Jobs that differed only in a partition filter deleted each other's kept runs](jobs-for-two-regions-delete-each-others-runs.md)
- [A join failed on the rows of partition folders that Spark never reads](join-fails-on-folders-that-spark-prunes.md)
- [A join that shared a shuffle fetched its other side again](join-that-shares-a-shuffle-fetches-its-other-side-again.md)
- [`--keep` passed yesterday's program off as today's](keep-passes-yesterdays-program-off-as-todays.md)
- [Before a sort, lambdas read an array's nulls as zeros](lambda-before-a-sort-reads-null-elements-as-zero.md)
- [When a node's only data disk hung, jobs and loads waited for it](last-data-disk-that-hangs-stops-every-job.md)
- [A load left out the files that a streaming query's log does not name](load-leaves-out-files-that-a-streams-log-lacks.md)
- [A streaming job completed with half its lines if a pipeline's first command died](mapper-that-dies-in-a-pipeline-loses-lines.md)
- [Two releases did not refuse each other, and a retry doubled an append](mixed-releases-are-not-refused-and-double-an-append.md)
- [A multi-table insert on a lake read its own first insert](multi-insert-on-a-lake-reads-its-own-first-insert.md)
- [The next night sent all its kept runs again](next-night-shuffles-all-its-kept-runs-again.md)
- [The next run id cancelled a night whose client had died](next-run-id-cancels-a-night-whose-client-died.md)
- [A night file replaced a script's own `SET`](night-file-overrides-a-scripts-own-set.md)
- [A night got the clock of an earlier run id](night-gets-the-clock-of-an-earlier-run-id.md)
- [A night got the tables of a later run id](night-gets-the-tables-of-a-later-run-id.md)
- [A node deleted a user's files in `receipts/` of its data folder](node-deletes-the-users-receipts.md)
- [A node that took a drained node's name emptied folders that were never the pool's](node-with-a-drained-nodes-name-empties-any-folder.md)
- [Through WebHDFS, a file that was still being written loaded in part](open-file-loads-in-part-through-webhdfs.md)
- [Early dates in Arrow's ORC files were shifted](orc-dates-of-arrow-are-shifted.md)
- [The lost output of a program that overwrote a partition was not made again](output-of-a-partition-overwrite-is-not-remade.md)
- [An edited job kept an output that differed from its reference](output-stands-after-a-hint-changes-its-reference.md)
- [A job kept its unsorted output after a SORT BY was added](output-stays-unsorted-after-sort-by-is-added.md)
- [An output that could not be made again waited on one disk while any job ran](output-that-cannot-be-remade-waits-on-one-disk.md)
- [An overwrite failed if an old partition had its own location](overwrite-fails-if-a-partition-has-its-own-location.md)
- [Partition folders from pandas or Arrow lost their accents](partition-folders-lose-their-accents.md)
- [A README.txt beside CSV files replaced the table with lines of text](readme-beside-csv-files-makes-a-table-of-lines.md)
- [A sound recorded plan was refused if a hot key had an emoji as its 40th character](recorded-plan-is-refused-if-a-hot-key-has-an-emoji.md)
- [`carpool reference` exited with 0 although its bytes were not the pool's](reference-exits-0-although-the-bytes-differ.md)
- [A program that ran again for its lost output doubled an append that had created its table](remade-program-doubles-its-first-append.md)
- [A program that ran again for its lost output deleted rows that were added since](remade-program-overwrites-rows-added-since.md)
- [`restart` killed a script that ran away from the driver](restart-kills-a-script-on-another-machine.md)
- [`restart` took down a file's last copy while another node refilled a failed disk](restart-takes-the-last-copy-after-a-disk-failed.md)
- [An older backup of the pool's folder made the nodes delete newer tables from their data disks](restored-pool-folder-empties-the-data-disks.md)
- [A resumed script repeated an `INSERT INTO IDENTIFIER(...)`](resumed-script-repeats-inserts-into-identifier.md)
- [The retry of an earlier release's night ran a complete program again](retry-after-an-upgrade-repeats-a-complete-program.md)
- [A retry ran a complete program again, over a correction](retry-reruns-a-complete-program-over-a-correction.md)
- [A keeper that was reverted to a snapshot lost a confirmed load](reverted-keeper-loses-a-confirmed-load.md)
- [ROLLUP with a distinct count of an expression crashed the planner](rollup-with-a-distinct-count-of-an-expression-crashes.md)
- [After `RESET`, a script's variable was silently empty](script-after-reset-drops-another-table.md)
- [A script failed if a variable's name had a capital](script-fails-on-a-variable-with-a-capital.md)
- [A script logged a password from `--set`](script-logs-a-password-from-set.md)
- [After one job had used an S3 bucket in its tasks, another could not write to it](second-script-cannot-write-to-s3.md)
- [A value from `--set` added to the command of a `TRANSFORM`](set-value-adds-to-a-transform-command.md)
- [A value from `--set` was garbled under `escapedStringLiterals`](set-value-is-garbled-by-escaped-string-literals.md)
- [`carpool sql` read files and ran code](sql-command-reads-files-and-runs-code.md)
- [A query and its subquery saw different rows of one random CTE](subquery-sees-other-random-rows-of-a-pruned-table.md)
- [A job's tasks used the JDBC driver of an earlier job](tasks-use-an-earlier-jobs-jdbc-driver.md)
- [A job's tasks used the object store of an earlier job](tasks-use-an-earlier-jobs-object-store.md)
- [The top rows of a ranking after a join were wrong when the join got a reply](top-rows-after-a-join-are-wrong-with-a-reply.md)
- [Nodes that were down refused the right catalog after a backup had been tried](two-nodes-that-were-down-refuse-the-right-catalog.md)
- [Two `restart` commands at once stopped two of three keepers](two-restarts-take-the-majority-and-both-copies.md)
- [A `disks --add` that was undone took confirmed copies away](undone-disks-add-takes-confirmed-copies.md)
- [A waiting shard brought back part of a dropped day](waiting-shard-brings-back-a-dropped-day.md)
- [A waiting shard added the old version of a day that was synced meanwhile](waiting-shard-doubles-a-day-that-was-synced.md)
- [An INSERT outside the pool commits apart from the rest of its statement](insert-outside-the-pool-commits-by-itself.md)
- [After one retry from another folder, a program that only reads is refused in every later night](retry-from-another-folder-stops-a-reading-program-in-every-later-night.md)
- [A client that is killed as it exits has its programs repeated by the retry](client-killed-as-it-exits-repeats-its-programs.md)
- [`TRUNCATE TABLE ... PARTITION` accepts a partition that does not exist](truncate-accepts-a-partition-that-does-not-exist.md)
- [After `--accept-catalog`, a table could not be read although all its chunks were on the nodes](accepted-catalog-cannot-find-chunks-that-have-moved.md)
- [An `add` that waited for a large machine failed the programs of a healthy pod](add-that-waits-for-a-large-machine-fails-programs.md)
- [A file from `addFile` was not verified on the program's own node](added-file-is-not-verified.md)
- [An added folder did not reach the tasks](added-folder-does-not-reach-the-tasks.md)
- [The advice of a refused submission repeated programs that it did not name](advice-of-a-refused-submission-repeats-other-programs.md)
- [An append added a file's rows again after it had grown or been touched](append-adds-a-changed-file-twice.md)
- [An append beside an overwrite kept a part of its rows](append-beside-an-overwrite-keeps-part-of-its-rows.md)
- [An append brought back the days that `drop --before` had removed](append-brings-back-dropped-days.md)
- [An append through a glob lost the folders' columns, and added every day again](append-doubles-rows-when-folder-columns-vanish.md)
- [An append dropped the values of columns that had changed](append-drops-changed-columns.md)
- [An append passed over a file that it had never had](append-passes-over-a-file-it-never-had.md)
- [An append that had committed said that it was safe to try again](append-says-try-again-after-it-has-committed.md)
- [`saveAsTable` in append mode filled a missing column with nulls](append-that-lacks-a-column-saves-nulls.md)
- [A save to a path that the nodes do not share lived on one disk](appends-to-a-local-path-stay-on-one-node.md)
- [Approximate actions ran outside the pool](approximate-actions-run-outside-the-pool.md)
- [A notebook's artifact with the name of a shipped file broke its session](artifact-with-a-shipped-files-name-breaks-its-session.md)
- [An asynchronous action could not be cancelled](asynchronous-actions-block.md)
- [A barrier stage ran as an ordinary one](barrier-stages-run-without-a-barrier.md)
- [A brief cut as a program started made it wait, and moved the driver](brief-cut-at-a-programs-start-moves-the-driver.md)
- [On a congested link a broadcast was cut off every 4 s and begun again](broadcast-join-never-ends-on-a-slow-link.md)
- [When the link got busier, healthy nodes were taken for cut off](busy-link-makes-healthy-nodes-look-cut-off.md)
- [A cache that referred to a constant which two classes keep failed its job when a node was lost](cache-with-an-aliased-constant-fails-after-a-node-is-lost.md)
- [A cached object's reference to a shared constant became a copy](cached-constant-of-another-class-becomes-a-copy.md)
- [A cached encrypted column changed at each read](cached-encrypted-column-changes-at-each-read.md)
- [Cached files were read again after a setting changed](cached-files-are-read-again-after-a-setting.md)
- [A cached frame could not be read after nodes were replaced](cached-frame-cannot-be-read-after-its-chunks-have-moved.md)
- [A cached frame was computed again when a chunk of its table moved](cached-frame-changes-when-chunks-move.md)
- [Cached objects got a singleton that had never been set up](cached-objects-silently-get-an-unset-singleton.md)
- [A cached RDD broke the program's next Spark context](cached-rdd-breaks-the-next-context.md)
- [`cache()` on an RDD zeroed its objects' transient and inherited fields](cached-rdd-loses-fields-of-its-objects.md)
- [A cached frame changed when its parent was uncached](cached-rows-differ-between-readers.md)
- [`cancel --night` stopped nothing once a later `run` had joined the night's jobs](cancel-of-a-night-that-was-joined-stops-nothing.md)
- [`cancelJobGroup` did nothing](cancelled-job-group-runs-on-and-writes.md)
- [A cancelled job's trial maps went on running](cancelled-job-keeps-its-trial-running.md)
- [A cancelled query kept computing, and later jobs waited behind it](cancelled-query-holds-its-cores.md)
- [A cancelled run completed in the name of its rerun](cancelled-run-completes-for-its-rerun.md)
- [A program failed if it changed its own copy of an added file](changed-copy-of-an-added-file-fails-the-job.md)
- [A file that was replaced with the same size and time was read from Carpool's old copy](changed-file-is-read-from-an-old-copy.md)
- [A client lived on for a third of a second after it had removed its pending exit](client-lives-on-after-it-has-removed-its-pending-exit.md)
- [The retry of a client that was lost just after a `--detach` had joined its night repeated its programs](client-lost-just-after-a-detach-joined-repeats-its-programs.md)
- [A program that coalesced a shuffle after an action had read it fetched its rows more than once](coalesce-after-an-action-fetches-shares-again.md)
- [A coalesce of a shuffle and a table together fetched the shuffled rows again](coalesce-of-a-table-and-a-shuffle-fetches-rows-again.md)
- [A job that coalesced its partitions sent nine times its computed load](coalesce-sends-the-shuffle-again.md)
- [A codebook's sample doubled the bytes of a middling shuffle, and the report left it out](codebook-samples-exceed-the-load.md)
- [Columns whose names differ only in case were read with one value](columns-that-differ-in-case-get-one-value.md)
- [What a task's completion listener added to an accumulator was lost](completion-listeners-add-nothing-to-accumulators.md)
- [A copy of a pool's folder ran on the original's data](copied-pool-folder-works-on-the-original.md)
- [Copies on a failed disk were never replaced](copies-on-a-failed-disk-are-never-replaced.md)
- [Corrupt CSV records were not marked](corrupt-csv-records-are-not-marked.md)
- [A decimal comma was dropped](csv-decimal-comma-is-dropped.md)
- [A CSV file's first line was misjudged](csv-first-line-is-misjudged.md)
- [CSV files with their columns in another order were loaded by position](csv-header-order-is-not-checked.md)
- [One CSV file's quoting changed the values of the other files](csv-quoting-guess-changes-other-files.md)
- [A CSV row of nulls was dropped as an empty line](csv-row-of-nulls-is-taken-for-an-empty-line.md)
- [Two CSV rows became one where a file's line endings changed](csv-rows-are-joined-where-line-endings-change.md)
- [A CSV file that was not UTF-8 lost its letters](csv-that-is-not-utf8-loses-its-letters.md)
- [A load changed values that did not fit their type](csv-values-are-changed-silently.md)
- [A CTE with a nondeterministic Python UDF did not equal itself](cte-with-python-udf-is-drawn-twice.md)
- [A program found that its database was called `pool`, and not `default`](default-database-is-called-pool.md)
- [Delta Lake's optimized write failed with "Connection closed"](delta-optimized-write-fails-with-connection-closed.md)
- [Delta Lake's names for paths, `TRUNCATE … PARTITION` and a table function over no rows failed](delta-path-and-truncate-partition-statements-fail.md)
- [Delta Lake's `MERGE`, `UPDATE` and `DELETE` answered that they had changed no rows](delta-statements-say-they-changed-no-rows.md)
- [A Delta table on a disk that the machines did not share was scattered over them](delta-table-on-a-local-disk-is-scattered.md)
- [After a `--detach` had joined the night of a client that was just killed, the next run did nothing](detach-just-after-a-killed-client-spoils-the-next-run.md)
- [After a `--detach` had joined an interrupted night and succeeded, the next run wiped rows or did nothing](detach-that-joins-an-interrupted-night-spoils-the-next.md)
- [A stranger whom Spark dialled could have it deserialise any object](dialled-spark-connections-are-not-guarded.md)
- [`down` missed a pool's link and its dashboard's door if `run/` was lost](down-misses-the-link-without-its-records.md)
- [After an older catalog was accepted, a drain could never finish](drain-counts-on-retired-nodes.md)
- [A drain of the second rack's last node put all copies in one rack](drain-gives-up-the-second-rack.md)
- [Draining the driver's node killed the programs that had started meanwhile](drain-kills-a-program-that-started-meanwhile.md)
- [A drain put both copies of a file on one host](drain-puts-both-copies-on-one-host.md)
- [A driver whose scratch folder was gone failed sound jobs](driver-that-lost-its-scratch-folder-fails-jobs.md)
- [A dynamic overwrite kept the old rows of some partitions](dynamic-overwrite-keeps-old-rows-of-odd-partitions.md)
- [A client of an earlier build rewrote an upgraded pool's records](earlier-client-erases-what-it-does-not-know.md)
- [Keepers that had run without their disks replaced the catalog with an empty one](empty-keepers-outrank-the-catalog.md)
- [An error in a join key or a partition key reached the program without its class](error-in-a-join-key-loses-its-class.md)
- [A task that threw an `Error` ended the job, although the program caught the failure](error-of-a-programs-own-class-ends-the-job.md)
- [A `--force-quorum` that had failed stayed in force](failed-force-quorum-stays-in-force.md)
- [A job that failed on full disks kept them full](failed-job-keeps-the-disks-full.md)
- [A repair that failed for one file forgot the new copies of a program's others](failed-repair-forgets-a-programs-new-copies.md)
- [A refused `up` deleted a running pool's catalog](failed-up-deletes-a-running-pools-catalog.md)
- [Three failures did not say what to change](failures-that-gave-no-useful-advice.md)
- [A file that was replaced during a load gave rows of both versions](file-replaced-during-a-load-is-mixed.md)
- [A program read its old copy of some files after a Hadoop setting had changed how they are read](files-are-read-from-an-old-copy-after-a-hadoop-setting.md)
- [A loop of small queries on local data failed, because finished queries still counted against the limit](finished-queries-use-up-the-local-data-limit.md)
- [A notebook's query kept failing after the nodes were back](finished-stage-stays-failed.md)
- [`take`, `first` and `show` computed partitions that Spark would skip](first-rows-need-every-partition.md)
- [A filter on a partition folder made a shuffle that a query reads twice run twice](folder-filter-makes-a-shared-shuffle-run-twice.md)
- [A folder's name replaced the values of a file's own column](folder-name-overwrites-a-files-own-column.md)
- [The folders `v=1` and `v=1.` became one value](folder-with-a-trailing-point-joins-its-number.md)
- [Folders whose values were equal as numbers became one partition](folders-that-are-equal-as-numbers-become-one.md)
- [`--force-quorum` could start an empty catalog, and then delete the damaged one](force-quorum-starts-empty-over-damaged-data.md)
- [`foreachPartition` sent rows twice in a notebook, and in a script with threads](foreach-sends-rows-twice-from-threads-and-notebooks.md)
- [A frame of a dropped table read a new table of the same name](frame-of-a-dropped-table-reads-its-namesake.md)
- [Full disks hid a job's own error](full-disks-hide-a-jobs-own-error.md)
- [`get` deleted the user's files whose names begin with `part-`](get-deletes-users-files-named-part.md)
- [`get` exited with 1 when the pool stopped under it](get-exits-1-when-the-pool-stops-under-it.md)
- [`get` left checksums that made the output unreadable](get-leaves-checksums-that-make-the-output-unreadable.md)
- [`get` left the folders of an earlier output](get-leaves-folders-of-the-earlier-output.md)
- [`get` deleted another tool's parts from a folder that it never wrote](get-replaces-hadoops-parts-in-an-unlisted-folder.md)
- [`get --night` to a Hadoop file system could deliver a later night's output](get-to-hadoop-gives-a-later-nights-output.md)
- [A glob loaded the files in hidden folders](glob-loads-hidden-folders.md)
- [A CSV file of text with no header lost its first line](headerless-csv-of-text-loses-its-first-line.md)
- [`history` showed a failed night as complete](history-shows-a-failed-night-as-complete.md)
- [An overwrite deleted the other partitions of some Hive tables](hive-style-tables-lose-their-other-partitions.md)
- [An idle notebook's stages were never evicted](idle-notebook-holds-its-stages.md)
- [`input_file_name()` named the wrong file when the query also had a Python UDF](input-file-name-is-another-file-after-a-udf.md)
- [`input_file_name()` named a file for rows that came from none](input-file-name-is-left-over-after-a-coalesce.md)
- [`DataFrame.inputFiles()` was empty for a frame that reads files](input-files-of-a-frame-is-empty.md)
- [An INSERT made a renamed or dropped table again](insert-makes-a-renamed-table-again.md)
- [The INSERTs of one statement committed separately](inserts-of-one-statement-commit-separately.md)
- [A notebook's interrupted query went on running](interrupted-notebook-query-holds-its-cores.md)
- [After `takeAsync`, a JDBC write repeated a lost task](jdbc-rows-are-written-twice-after-take-async.md)
- [An SQL or streaming job was marked complete with copies that had been lost](job-completes-with-copies-that-were-lost.md)
- [Jobs that ran out of memory killed executors until a sound job beside them failed](job-out-of-memory-fails-its-neighbours.md)
- [Every job and load failed while `add` waited for a pool's second machine](jobs-fail-while-add-waits-for-a-second-machine.md)
- [At r=2 the two sides of a join went to different partners, so one side was sent again](join-sides-go-to-different-partners.md)
- [A statement with several INSERTs committed chunks that no node had](joint-inserts-commit-chunks-that-no-node-has.md)
- [JSON values whose key was spelt in another case became NULL](json-keys-in-another-case-become-null.md)
- [With an encoding, a JSON load kept only the first record of a file or line](json-with-an-encoding-keeps-only-the-first-record.md)
- [`--keep` ran a restartable program again, which wiped the kept program's rows](keep-reruns-the-program-that-wipes-the-kept-rows.md)
- [A keeper that crashed during a handover stopped the pool for good](keeper-crash-during-handover-stops-pool-for-good.md)
- [A keeper whose disk was wiped while it ran voted with an empty log](keeper-wiped-while-running-votes-with-an-empty-log.md)
- [The keepers stayed on one host as the pool grew](keepers-stay-on-one-host-as-the-pool-grows.md)
- [A killed `load` went on, and committed later](killed-load-goes-on-and-appends.md)
- [A killed map task could leave a short output, which a later run reused](killed-map-task-leaves-a-short-output.md)
- [A killed overwrite lost a partition's old and new files](killed-overwrite-loses-old-and-new-files.md)
- [With Kryo chosen, `collect` and broadcasts still used Java's serialisation](kryo-is-not-used-for-results-and-broadcasts.md)
- [A large `aggregateByKey` on a partitioned RDD folded copies of its values](large-aggregate-loses-transient-fields-of-a-reused-value.md)
- [A large `aggregateByKey` on a partitioned RDD no longer spilled, and ran out of memory](large-aggregate-on-a-partitioned-rdd-no-longer-spills.md)
- [Five of Spark's settings were refused as unknown](lazily-declared-settings-are-refused.md)
- [An RDD's save through LazyOutputFormat had none of the guarantees for files](lazy-output-format-is-not-staged.md)
- [A leftover `accept-catalog` file on a read-only disk made every `up` fail](leftover-permission-on-a-read-only-disk-fails-up.md)
- [A library's class shadowed the program's own](library-jar-shadows-the-programs-own-classes.md)
- [A load confirmed chunks that no node had](load-confirms-chunks-that-no-node-has.md)
- [`load` cut nanoseconds, and turned half a character into `?`](load-cuts-nanoseconds-and-half-characters.md)
- [A load from a pipe replaced the table with no rows](load-from-a-pipe-empties-the-table.md)
- [`load` read `BST` as Bangladesh's time, and codes as dates](load-guesses-a-wrong-time-for-bst-and-codes.md)
- [With a `timestampFormat` that has `z`, `load` read `BST` as Bougainville's time](load-guesses-a-zone-for-a-pattern.md)
- [With a `timestampFormat` that has `zzzz`, `load` read `British Summer Time` as UTC](load-guesses-an-offset-for-a-zones-full-name.md)
- [With `zzzz`, `load` stored a time in the hour that the clocks skip an hour late](load-moves-a-skipped-time-with-a-zones-full-name.md)
- [A load with `--coding` failed while no pod had that many nodes up](load-of-four-copies-fails-while-a-node-is-down.md)
- [`load` refused valid JSON that had an object or an array in a column of strings](load-refuses-a-json-object-for-a-string-column.md)
- [`toLocalIterator` doubled and lost rows if one of its files changed meanwhile](local-iterator-mixes-versions-of-a-file.md)
- [A local property whose name was in one of Spark's own groups did not reach the tasks](local-property-with-a-name-of-sparks-is-dropped.md)
- [The log of a script's own reads was not verified](log-of-a-scripts-reads-is-not-verified.md)
- [A lone keeper whose log had lost its end served without the latest writes](lone-keeper-loses-the-end-of-its-log.md)
- [A sum of 300 columns failed with a bare StackOverflowError, although Spark runs it](long-expression-overflows-the-stack.md)
- [A query of more than 32 stages ran a stage again, and mixed the rows of both runs](long-query-runs-a-shared-stage-again.md)
- [The loss of a node repeated the tasks that had finished there](lost-node-repeats-finished-writes.md)
- [One lost result repeated all the tasks of an action](lost-result-repeats-all-tasks-of-an-action.md)
- [An action failed if a large result was lost and came out shorter](lost-result-that-comes-out-shorter-fails-its-action.md)
- [One malformed value was blamed on the nodes](malformed-value-benches-healthy-nodes.md)
- [One job with many partitions ran every daemon out of memory](many-partitions-wreck-every-daemon.md)
- [A flipped bit in a map's spill gave wrong rows](map-spill-is-not-verified.md)
- [A misspelt mode turned off every check](misspelt-mode-fills-bad-records-with-nulls.md)
- [A program that moved to another node failed its neighbours](moving-program-fails-its-neighbours.md)
- [A pool that was pointed at an empty ZooKeeper deleted its data](moving-to-another-zookeeper-deletes-all-data.md)
- [A statement with several INSERTs lost the rows that it moved](multi-insert-loses-the-rows-it-moves.md)
- [A file whose name starts with `_` loaded no rows](named-hidden-file-loads-no-rows.md)
- [A needed program hid the table that it had appended to](needed-program-hides-the-table-it-appends-to.md)
- [Durations were mixed in different units](nested-durations-are-mixed-in-different-units.md)
- [A program's second Spark context got the first one's shuffles](new-spark-context-gets-the-old-ones-shuffle.md)
- [After a night in which a job failed, the next date's night refused its restartable program](next-night-refuses-a-restartable-program.md)
- [A night file's numbers were changed](night-file-changes-the-numbers-in-parameters.md)
- [A night's name matched the id of another night](night-name-matches-another-nights-id.md)
- [A night read later rows through a job that was run again](night-reads-rows-appended-after-its-submission.md)
- [A night refused an edited program that only reads, once that had been tried by itself](night-refuses-an-edited-program-that-only-reads-once-it-was-tried-alone.md)
- [A node kept its pod although none of its drivers could reach ZooKeeper](node-keeps-its-seat-while-its-drivers-cannot-reach-zookeeper.md)
- [A notebook's server kept a copy of every version of a file that it had read](notebook-keeps-every-version-of-a-file.md)
- [One query of a notebook read two versions of a table that someone else was changing](notebook-query-reads-two-versions-of-one-table.md)
- [A notebook's `WITH RECURSIVE` read another version of a table at each level](notebook-recursion-reads-several-versions-of-one-table.md)
- [A notebook could repeat its first statement on a server that had started again](notebook-repeats-its-first-statement.md)
- [While a notebook server ran, the stage files of failed jobs were never deleted](notebook-server-stops-stage-sweep.md)
- [Notebooks shared their modules](notebook-sessions-share-their-modules.md)
- [`observe()` counted no rows in a dynamic overwrite](observe-counts-no-rows-in-a-dynamic-overwrite.md)
- [A shuffle of an observed frame was computed for each of its readers](observed-frame-that-is-read-twice-is-computed-twice.md)
- [One bad disk kept `up` from starting any node](one-bad-disk-keeps-up-from-starting-any-node.md)
- [A CSV file of one column with NULLs could not be loaded whole](one-column-csv-with-nulls-cannot-be-loaded.md)
- [One job's long task stopped every other job of the pod](one-hot-key-stalls-every-other-job.md)
- [One notebook's oversized query ended the shared server and every `carpool connect`](one-notebooks-large-query-ends-everyones-connect.md)
- [One flipped bit in one keeper's log made the nodes delete a table](one-rotten-bit-in-a-keeper-log-deletes-tables.md)
- [A join without equal keys computed the broadcast side that it keeps more than once](outer-join-on-a-range-computes-its-small-side-twice.md)
- [A job completed with both copies on one machine while added machines were awaited](output-stays-on-one-host-while-added-machines-are-awaited.md)
- [An overwrite brought back rows that had been dropped](overwrite-brings-back-dropped-rows.md)
- [An overwrite ignored its own partitionOverwriteMode](overwrite-ignores-its-dynamic-option.md)
- [An overwrite deleted what a later run of a needed job had appended](overwrite-loses-rows-of-a-needed-job-run-again.md)
- [An overwrite of the partition of nulls removed the rows of the empty string](overwrite-of-nulls-removes-empty-strings.md)
- [An overwrite removed another partition whose value only compared as equal](overwrite-removes-a-partition-that-only-compares-equal.md)
- [A jar's tasks did not see the job's own settings](own-settings-are-missing-in-a-jars-tasks.md)
- [Parquet files in different units were read as if all had the first one's](parquet-files-are-mixed-in-different-units.md)
- [An overwrite of a partition put other rows in the job's output](partition-overwrite-puts-other-rows-in-the-output.md)
- [A sorted DataFrame that was saved to Delta Lake with `partitionBy` lost its order](partitioned-delta-write-loses-its-sort-order.md)
- [A sorted DataFrame that was saved with `partitionBy` lost its order](partitioned-save-loses-its-sort-order.md)
- [A cache that was partly read doubled and lost rows once one of its files had changed](partly-read-cache-doubles-and-loses-rows.md)
- [A try that woke from a pause deleted its successor's files](paused-try-wakes-and-deletes-its-successors-files.md)
- [A plain rerun took `--again` from the jobs that were still waiting](plain-rerun-takes-again-from-waiting-jobs.md)
- [A planted link made a save delete other files](planted-link-makes-a-save-delete-other-files.md)
- [A pool that began with two nodes died with one of them](pool-begun-with-two-nodes-dies-with-one.md)
- [A program's printed output was cut at 16 MB](printed-output-is-cut-at-16-mb.md)
- [A program dropped the table that its damaged file named](program-drops-the-table-that-a-damaged-file-names.md)
- [A program's listeners saw none of its tasks](program-sees-no-task-metrics.md)
- [A program wrote what it had read from a damaged file in its own process](program-writes-what-it-read-from-a-damaged-file.md)
- [A program's output was committed with copies that had been lost](programs-output-is-committed-with-lost-copies.md)
- [Programs that waited to move held up the others](programs-that-wait-to-move-hold-up-others.md)
- [A flipped bit in a Python broadcast gave a wrong answer](python-broadcast-file-is-not-verified.md)
- [Python's times shifted with the machines' zone](python-times-shift-with-the-nodes-time-zone.md)
- [A queued program overwrote a table from its need's old output](queued-program-overwrites-from-a-stale-output.md)
- [SQL that sampled, read the clock by a literal or drew its own random numbers was reported as repeatable](random-sql-is-reported-as-repeatable.md)
- [An RDD key that held `None` or a Java enum went to several partitions](rdd-key-with-none-or-enum-is-split.md)
- [`lookup` on an RDD whose keys were enums found nothing](rdd-lookup-of-an-enum-key-finds-nothing.md)
- [A read of a folder far above a killed save saw half of it](read-of-a-folder-above-sees-half-of-a-killed-save.md)
- [A recent backup of every keeper's folder passed for the present catalog](recent-backup-of-the-catalog-passes-for-the-present.md)
- [A record that was shuffled, cached or collected could not read a broadcast that it holds](record-cannot-read-its-broadcast.md)
- [A recorded plan lost rows of folders that two shards had](recorded-plan-loses-rows-of-sharded-folders.md)
- [Jobs that recurred under their names kept dropped data on the disks](recurring-jobs-keep-dropped-data-for-ever.md)
- [A disk from another pool replaced this pool's catalog](recycled-disk-replaces-the-pools-catalog.md)
- [`carpool reference` deleted the files that a job had saved](reference-deletes-what-the-job-saved.md)
- [`carpool reference` gave other rows, or failed, for a program that reads a table which it also writes](reference-differs-for-programs-that-use-their-tables.md)
- [Joining a running night started its restartable program again, which wiped another's rows](rejoining-a-night-reruns-the-program-that-wipes-its-rows.md)
- [Giving the same command while a night ran well failed that night](rejoining-a-running-night-fails-it.md)
- [A renamed column took another column's name](renamed-column-takes-anothers-name.md)
- [With a schema that renamed every column, an append ignored the order of its header](renamed-csv-columns-are-appended-by-position.md)
- [A renamed or cloned table of Spark's own catalog was hidden by a new table of the pool](renamed-table-with-a-location-is-hidden-by-a-new-one.md)
- [A repeated query got the first query's random ids](repeated-query-gets-the-first-querys-random-ids.md)
- [After a driver was lost, the report dropped the bytes already sent](report-forgets-bytes-after-a-new-driver.md)
- [The report left out most of a broadcast join's bytes](report-leaves-out-broadcasts.md)
- [The report left out the chunks that tasks fetched, and `explain` left out broadcasts](report-leaves-out-fetched-chunks.md)
- [A failed job that needed another was rerun in any pod](rerun-in-another-pod-maps-again.md)
- [The next night kept an SQL job whose timestamps had yesterday's date](rerun-keeps-yesterdays-date-for-a-time-of-day.md)
- [One unrelated query deleted a failed job's finished maps](rerun-maps-again-after-another-night.md)
- [A failed program that was run again reused what its functions had computed from old data](rerun-of-a-failed-program-uses-old-rates.md)
- [A retry of a night repeated the appends of its complete programs](rerun-of-a-night-repeats-finished-appends.md)
- [A restarted SQL job mapped again after a sample, or after reading the clock through a variable or a literal](restart-maps-again-with-samples-and-clocks.md)
- [A program that was not restartable was started again after writing to its own database](restart-repeats-writes-that-carpool-cannot-see.md)
- [A restartable program ran again and wiped the rows of one that did not start](restartable-program-wipes-rows-of-one-that-does-not-start.md)
- [A report did not say that maps were given up, if their daemon had been restarted since](restarted-daemon-forgets-its-evictions.md)
- [A restarted program that skipped a step drew that step's random numbers again](restarted-program-draws-a-skipped-steps-numbers.md)
- [A restarted program mapped its earlier steps again](restarted-program-maps-its-earlier-steps-again.md)
- [A restarted program skipped the write tasks that its lost try had finished](restarted-program-skips-finished-write-tasks.md)
- [The retry of a `--detach` that had not exited with 0 repeated its programs](retried-detach-repeats-its-programs.md)
- [A retry of a night kept a complete program although the files that it read had changed](retried-night-keeps-a-program-whose-files-changed.md)
- [A retry of a night kept a complete program whose input table had been dropped](retried-night-keeps-a-program-whose-table-was-dropped.md)
- [A retry of a night that an upgrade had interrupted repeated its complete programs](retry-after-an-upgrade-repeats-a-complete-programs-append.md)
- [The retry of a failed night wiped the rows of the next night, which had succeeded](retry-after-the-next-night-wipes-its-rows.md)
- [A retry from another working folder repeated a night's complete programs](retry-from-another-folder-repeats-its-programs.md)
- [A retry kept a stale program if a job that it needs had been run by itself](retry-keeps-a-program-whose-needed-job-ran-alone.md)
- [A retry kept a program although others had emptied the table that it created or overwrote](retry-keeps-a-program-whose-new-table-was-emptied.md)
- [A retry kept a program although the table that it saved had been replaced](retry-keeps-a-program-whose-saved-rows-were-replaced.md)
- [A retry kept a program although a link that it had resolved led to other data](retry-misses-a-repointed-link.md)
- [A retry of a night kept a program although a file that its own code read had changed](retry-misses-what-a-programs-own-code-read.md)
- [The retry of a detached night repeated a program, once each of its jobs had been run by itself](retry-of-a-detached-night-repeats-a-program-once-each-job-ran-alone.md)
- [The retry of a detached night repeated a program that was still running when the failed job was run by itself](retry-of-a-detached-night-repeats-a-program-that-was-running-when-its-failed-job-ran-alone.md)
- [The retry of a detached night repeated its programs once its failed job had been run by itself](retry-of-a-detached-night-repeats-programs-once-its-failed-job-ran-alone.md)
- [A retry repeated a program that another command had run anew since the night failed](retry-repeats-a-program-that-another-night-ran-anew.md)
- [A node that had been away brought a complete run's map outputs into the next run](returning-node-brings-rows-of-a-finished-run.md)
- [A node that was cut off while it caught up was shown up without its chunks](returning-node-is-up-before-it-has-caught-up.md)
- [`aggregateByKey` on a partitioned RDD gave wrong totals if the program reused its value object](reused-value-is-summed-wrongly-without-a-shuffle.md)
- [The pool's own catalog was refused after a backup had been tried](right-catalog-is-refused-after-a-refused-backup.md)
- [A change of the pool by root left `pool.lock` and `pool.json` to root](root-takes-the-pools-files.md)
- [`rotate-secret` in a copy of a pool's folder left the old secret in force](rotate-secret-in-a-copy-leaves-the-old-secret-in-force.md)
- [One frame of files gave its rows other ids, and other samples, in another query](row-ids-differ-between-queries-on-one-frame.md)
- [On over 50,000 files, a query that left out `input_file_name()` gave the rows other ids](row-ids-differ-on-over-50000-files.md)
- [A running program's output was not mended when a disk lost a file](running-programs-output-is-not-mended-after-disk-damage.md)
- [`saveAsTable` could not reach a table with a `LOCATION`](save-as-table-cannot-reach-a-table-with-a-location.md)
- [A program's save failed if its node was cut off for a few seconds](save-fails-if-its-node-is-briefly-cut-off.md)
- [A save, a load or a submission failed if its session ended before its commit](save-fails-if-its-session-ends-just-before-its-commit.md)
- [A save of long values ran the program out of memory](save-of-long-values-runs-the-program-out-of-memory.md)
- [Saved files were confirmed before they were on disk](saved-files-are-not-synced.md)
- [A save to a local path failed while `add` waited for a pool's second machine](saves-fail-while-add-waits-for-a-second-machine.md)
- [A save mixed up columns whose names differ in case](saves-mix-up-columns-whose-names-differ-in-case.md)
- [A save to a relative path vanished with the program](saves-to-a-relative-path-vanish-with-the-program.md)
- [Files on HDFS, and Delta Lake's data files, were confirmed before they were on disk](saves-to-hdfs-and-delta-lake-are-not-synced.md)
- [A flipped bit in a streaming script's lines gave wrong output](script-output-spool-is-not-verified.md)
- [A script that set TZ and its own functions saw different times](script-that-sets-tz-disagrees-with-its-udfs.md)
- [A second `carpool connect` waited for ever](second-notebook-server-never-starts.md)
- [Two shards loaded one file twice through a link](shards-load-one-file-twice-through-a-link.md)
- [Shards that were run again after an overwrite added their rows again](shards-run-again-after-an-overwrite-add-their-rows-twice.md)
- [With a shared driver, a broadcast's rows crossed the link twice](shared-driver-reads-broadcast-rows-again.md)
- [A shipped script lost to a system command of its name](shipped-script-loses-to-a-system-command.md)
- [A pause of 8 s repeated finished `foreachPartition` tasks, or failed a write to a database](short-pause-repeats-finished-tasks.md)
- [`show` printed times in UTC without saying so](show-ignores-the-jobs-time-zone.md)
- [`show` did not fill the cache of a join or an aggregate, as it does in Spark](show-no-longer-fills-a-cached-join.md)
- [The SKEW hint made a correct job fail, on rows that the job had already filtered out](skew-hint-fails-on-filtered-rows.md)
- [With disks slower than the link, frames were dropped and sent again](slow-disks-drop-acknowledged-frames.md)
- [A node on a small file system kept no finished maps for a rerun](small-file-system-keeps-no-maps.md)
- [Some sound files could not be loaded with any option](some-sound-files-cannot-be-loaded.md)
- [A sort into one partition was split](sort-in-one-partition-is-split.md)
- [Under `spark_catalog` a program missed the pool's tables, or found others](spark-catalog-names-other-tables.md)
- [A flipped bit in one of Spark's spills gave wrong rows](spark-spills-are-not-verified.md)
- [Two readers of a cached table saw other rows](sql-cached-table-does-not-equal-itself.md)
- [An SQL job could read Spark's secret](sql-sandbox-leaks-sparks-secret.md)
- [A job's settings did not reach its shuffle keys](sql-settings-do-not-reach-shuffle-keys.md)
- [SQL's xpath functions opened files and URLs](sql-xpath-opens-files-and-urls.md)
- [On a shared disk, a stage failed once the first 20 of its files were gone](stage-fails-once-its-first-20-files-are-gone.md)
- [`run` exited with 3 after it had noted its success, and the retry appended again](status-3-after-success-repeats-appends.md)
- [A streaming aggregate forgot earlier batches](streaming-aggregate-forgets-earlier-batches.md)
- [A blank combiner or reducer dropped every line](streaming-blank-command-drops-every-line.md)
- [A streaming job never ended if its script left a detached child](streaming-job-hangs-on-a-detached-child.md)
- [A streaming job took the map outputs that a job of another name had left](streaming-job-takes-a-failed-jobs-maps.md)
- [A row with a line break reached a mapper as two lines](streaming-row-with-a-line-break-is-two-lines.md)
- [A struct with a repeated field gave a corrupt file](struct-with-repeated-field-gives-corrupt-file.md)
- [A stuck task of a small stage was awaited for ever](stuck-task-of-a-small-stage-is-awaited-for-ever.md)
- [A submission took back the note of a client that went on to exit with 0](submission-takes-back-the-success-of-a-live-client.md)
- [A subquery was run again at each of its uses, so a join lost rows when its value changed](subquery-is-run-again-at-each-of-its-uses.md)
- [The success of one night ended the retries of another that shared its program](success-of-one-night-ends-anothers-retries.md)
- [A table of many chunks could not be read](table-of-many-chunks-cannot-be-read.md)
- [An error in a task reached the program without its class](task-errors-lose-their-class.md)
- [A task that was too large for a small node was retried on small nodes only](task-short-of-memory-never-reaches-a-large-node.md)
- [A program's tasks shared an attempt id, and a retry had the attempt number 0](tasks-share-an-attempt-id.md)
- [A program's threads could not overwrite different partitions of one table](threads-cannot-overwrite-different-partitions.md)
- [A time of day in `from_json`, `from_csv` or a nested cast kept an earlier night's date](time-of-day-in-json-or-an-array-keeps-its-date.md)
- [A time of day with an offset of its own kept an earlier date in a program that was run again](time-of-day-with-an-offset-keeps-its-date.md)
- [Two saves of one new table both added their rows](two-saves-of-a-new-table-both-add-rows.md)
- [Two saves to one new path both succeeded](two-saves-to-a-new-path-both-succeed.md)
- [Two uses of a recursive DataFrame with a random function gave the same rows](two-uses-of-a-random-recursive-frame-give-the-same-rows.md)
- [Some compressed files were loaded as no rows, or as part of their rows](unreadable-compressed-files-load-as-no-rows.md)
- [Files that only the program's node had were taken for deleted](unshared-files-pass-for-missing.md)
- [`up` on a full disk left a daemon that `down` missed](up-on-a-full-disk-leaves-a-daemon-that-down-misses.md)
- [After an upgrade, a job was completed from the earlier build's wrong map outputs](upgrade-reuses-the-earlier-builds-wrong-map-outputs.md)
- [A flipped bit in a window's overflow file gave wrong rows](window-spill-is-not-verified.md)
- [`insertInto`, `writeTo` and `REPLACE WHERE` did not find a Delta Lake table by its path](writers-do-not-find-a-delta-path.md)
- [`get` failed although one holder was always within reach](get-fails-between-two-faults.md)
- [A job failed when its copy of a lake's table was evicted at once](evicted-copy-is-collected-under-its-reader.md)
