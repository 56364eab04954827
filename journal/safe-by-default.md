# What other users see, and what a job's text can do

An audit of 0.1.0, made as an unprivileged user beside a test pool, found the cases below. [SECURITY.md](../SECURITY.md) has the resulting rules.

## Folders

`zookeeper/`, `logs/` and the rest had the umask's permissions. A umask of 077 for the daemons would not mend an older pool's files, Hadoop sets its own
permissions anyway, and it would change the files that programs write for others to read. So the pool's folder and each node's get mode 700 at every start.
A client's Spark kept its spills in `/tmp/blockmgr-*`, readable by all, and now has a private temporary folder.

## Command lines

A script's arguments and a mapper's command were arguments of processes that we start, and a command's own were repeated for the Spark process and for the copy
that enters a shaped link. They now go through private files, or for the shell through a variable. A file with the mapper's command would have put a random
path in the shell's error messages, and so in the output of a mapper with `2>&1`.

Passwords are found by their names, and then hidden by their values, since a traceback prints a value without its name. That is done where the text arises, and not
where it is shown, because Spark's own pages and the nodes' logs show it too. The first version replaced one value after another, and so replaced the password
`acted` inside the word `redacted`.

## SQL

Searching a job's text for `reflect` loses to `IDENTIFIER('ref' || 'lect')` and to variables. Checking the analysed query misses what `DECLARE` has already
evaluated. So the functions are replaced in the session's registry, and the planner refuses a script transformation and any scan that is not ours.
Reading Spark's list of functions gave two more: the XML functions' `rowValidationXSDPath` and Protobuf's descriptor read a file by its path. And Spark fills in
`${...}` in the value of a setting from the driver's settings, which include Spark's secret.

We expected that to cover `EXECUTE IMMEDIATE` too. The test showed otherwise: it parses as a query, and Spark runs the statement in its string while it analyses it, so
`EXECUTE IMMEDIATE "INSERT OVERWRITE DIRECTORY ..."` wrote files on the driver's machine. It is now refused.

The right to run code is a setting of the submission. If a query could `SET` it, so could text that was pasted into the query.

## Parameters

| Option | |
|---|---|
| Spark's bound parameters, `:name` | Would break every night file, and cannot stand in part of a name or a string. |
| Only letters, digits and a few signs | Refuses `O'Brien`. |
| **Quote for the place** | A small lexer says whether the value lands in a string, where it is escaped, or in code, where it must be numbers or one name. |

The shell is harder, because quoted text is often a program itself, as in `awk '$1 < ${limit}'`. Quoting it for the shell would leave it code to awk. So any
value may be a whole word, and only plain characters may be part of a longer quoted text.

## Huge records

| Option | |
|---|---|
| Hadoop's `linerecordreader.line.maxlength` | Silently skips the line: a lost row. |
| Scan each file first | One more pass over all compressed input, and a program infers a schema before we see its files. |
| Catch `OutOfMemoryError` | Enough for the loader, and used there for Parquet and for records that span lines. A program's JVM exits on it, and an executor serves other jobs. |
| **Wrap each codec** | Counts the bytes since the last line end, in every process and reader, by looking at the end of each buffer. |

## Replacing the secret

Changing it while the pool runs would need every port to accept two secrets for a while, and would send the new one over channels that the old one opens.
So the pool stops. Nothing stored depends on the secret but an external ZooKeeper's ACLs. They are rewritten from the root down with both logins, which can
be repeated from any point, and the new secret is on disk before the first of them changes.

## What was reproduced

On 0.1.0, the user `nobody` could read 39 files of a pool of three nodes, and none once this version had started the same pool. All nine cases of `SecretsTest`
fail there. `rotate-secret` was killed with `strace` at each of its renames and at its deletions, and the next run finished each time. `tools/deploy-check` passed
with its own ZooKeeper servers and with external ones.

The first limit on records left two unclear errors, which hand-made files showed. Spark's executor ends the loader's process when a task that infers columns
runs out of memory, unless it is told not to. And a script's traceback about its lost JVM pushed the JVM's own last line out of the job's error.

## What a second review found

Someone who had not written the fixes looked for ways round them, and found these. Each has a test.

| Hole | Now |
|---|---|
| A program's `spark.plugins.defaultList` was refused, but only after it had started Spark's own Connect server, on all addresses and without a token. | Every `spark.plugins` setting is checked before the context starts. |
| A path was taken for a glob only if nothing had that name, and a path that the user named could be a link. So a link called `*.csv` led `load` out of its source. | Links are trusted only up to the first wildcard. |
| A value was safe from the shell in `sed s/a/${v}/`, but was code to sed. Even plain characters were, since a `/` ends a pattern. | Part of a word counts as part of a program. A value there cannot have the word's delimiter, and a number stays a number. |
| A value in `conf` reached SQL unquoted as a variable, and one at the start of a path could make it absolute. | Both are refused. |
| `explain` ran no mapper, but still uploaded every file that the night file named, from anywhere on the reviewer's machine. | It takes only their digests, unless it is to run the job. |

## Where a parameter may land

`${name}` is replaced in the file's strings and in SQL files. An unknown name is an error; write `$${name}` to keep the text,
as for a shell's variable. SQL may also write `${hivevar:name}`, keeps the variables that it has `SET` itself, and takes `--set` without a night file. The file's own values are pasted as they are, but `1_000` as `1000`. A value from `--set` is always data, and never code:

| Where it lands | It may be |
|---|---|
| In an SQL string: `'${city}'`, `DATE '${date}'`, `LIKE '${prefix}%'` | Anything. It is escaped. |
| Elsewhere in SQL: `FROM ${table}`, `LIMIT ${n}`, `IN (${ids})` | A name, a number, or numbers with commas. Only numbers if the file's own value is one. |
| As a word of a command: `grep -F ${city}` or `--city=${city}`, with or without quotes | Anything but an option. It stays one word. |
| Within a longer word or quoted text of a command: `awk '$1 < ${limit}'`, `sed s/a/${b}/` | Letters, digits, spaces and `_ . - / : , @ % +`, but none of the last six that the word has on both sides of it. Only a number if the file's own value is one. Pass anything else in `env`. |
| In `args`, `env` or `conf` | Anything. But only a name or numbers in a setting that the job's SQL uses as a variable. |
| In the path of a file to run or ship | Anything but `..`. It may begin an absolute path only if the file's own value does. |

Carpool does not know what a command does with its words. If you write a parameter where a program belongs, as in `awk "${v}"`, its value is that program.

Other values are refused. For a parameter that is meant to be code, such as a whole condition, put `verbatim = ["condition"]` at the top of the file.
