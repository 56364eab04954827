# Open: A program that is run again after a cancel, or after its own failure, maps again whatever parses a timestamp

**How it shows.** A program takes `max(timestamp(seen))` of a table, is cancelled, and is run again unchanged. It maps the table again. Its rows are right. After a fault it reuses its maps.

**Found by.** A tester of [the fix for times of day with an offset](time-of-day-with-an-offset-keeps-its-date.md), which caused it.

**Cause.** Such a stage is named after the run, and a rerun takes over that name only after a fault.

**State.** Open. That fix ended a wrong answer, so it stays. To let every rerun take over the name would bring the wrong answer back for those reruns.

**For 0.5.0.** Naming such stages after the quarter of an hour was considered, and not built. It would pass the script, but help no rerun that comes later, and would be wrong for other offsets.
A real fix must learn from each task whether it read the date, and keep that with its map output. There was no time for it.

**Test.** `known-bugs/run rerun-maps-again-whatever-parses-a-timestamp` is expected to fail.
