# Where a sound source looks like a harmful one, ask once

## The problem

Four known bugs gave wrong rows with status 0. Their pages said that no fix was possible, because the harmful input has the bytes of a sound one:

| Harmful | Sound, with the same bytes |
|---|---|
| [A day's rows moved to another day, and changed](bugs/append-doubles-rows-that-moved-and-changed.md) | An old day was deleted, and a new one delivered |
| [A day was renamed among equal snapshots](bugs/renamed-day-among-equal-snapshots-is-loaded-twice.md) | The same, with an unchanged snapshot |
| [Half a line from a writer that `load` cannot see](bugs/half-written-line-of-an-unseen-writer-is-loaded.md) | A file without a last line break |
| [A Snappy file that was cut after a block](bugs/snappy-file-that-is-cut-after-a-line-loads-in-part.md) | A shorter Snappy file |

Those arguments assumed that the sound input must load with no word from the user, and that only the bytes may be looked at. The opposite fault existed too. A daily `export.csv` needed `--confirm-new` on every run, which turns off all checks.

## The options

| Option | Why not |
|---|---|
| Keep guessing in favour of the sound reading | Wrong rows, silently |
| Refuse, and let `--confirm-new` overrule it | Every nightly script would have that option, and so no checks |
| Let one `--confirm-new` mean "always" | A user who confirms one lost day has said nothing about the next |
| One switch for all | A source that deletes old days would also lose the check for half-written files |
| **Look for evidence, and otherwise ask for a narrow promise that the table keeps** | Chosen: `--trust rolling`, `new-rows` and `whole-files` |

The promises are in `FileConventions`, so they are committed with the rows, in shards too. A load that replaces the table keeps them.

## What a first design got wrong

- **Retiring the files whose loss a promise excuses.** It would save looking at them again. But a retired file no longer guards its own day, so a day that vanished and came back restated would be doubled. Excused losses are therefore judged anew each night. For the same reason, `--confirm-new` now has a weaker mark for the losses of other days (`isAbsentFromOtherDays`).
- **Counting only days that vanish.** The likelier correction rewrites yesterday without its last hour, and puts that hour into today. So any lost file counts, and so does one whose size has changed. Comparing times as well would read a whole source again on every append after one `chmod -R`.
- **Letting `new-rows` excuse every loss.** A source that compacts old days needs that promise, and would then lose the check of a restated day. It now excuses nothing within the date of a new file.
- **Counting every depot's losses.** One depot's restated day would block all the others. In another root only an emptied partition counts.
- **A file's age as evidence.** A writer with a buffer can rest in mid-line for a whole night.

## What was deleted, and what was not

`AppendRules` and `SyncPlan` each had their own sequence of rules for other partitions, and the append's refused an unchanged snapshot every night. Both now call `MovedRows` once.

`RowSampler` and `ProgramRows` stay. "Refuse whenever a file has gone" could replace them only if there were no promises. With a promise, samples are the only check that is left against a log that has grown or a compaction of the oldest day.

## What remains

A promise can be false. With `rolling`, a correction of the oldest day that changes its first or last row passes. Plain text whose writer has died is closed, and equals an ordinary file, and so does a gzip file that is cut between two streams. Only a refusal of ordinary files could catch those.

## Cost

A source that deletes or compacts old days is refused once after the upgrade, and so are Snappy and LZ4 text files without `_SUCCESS`. An append lists the folders of all the table's partitions, as it did for those with samples. A file without a last line break costs four system calls.

The loader gets JNA's jar by itself. In `lib/spark` it would hide the version that a job brings.
