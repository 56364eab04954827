# Kept runs are checked against their chunks, and given up by name

## The problem

A run's name was asserted and never derived. Once [a slice had been given other chunks' rows](bugs/index-of-many-appends-loses-rows-after-a-filtered-job.md), every checksum vouched for them, night after night.

## The checks

| When | What must hold | Otherwise |
|---|---|---|
| A shuffle's slices are named (`KeptPartitions.layout`) | Its inputs are bound to exactly those slices' chunks, in order | The job fails |
| A file is finished (`Division`) | The files have as many rows as were decoded from the share | The task fails, and nothing is kept |
| An index is about to be reused (`RunSearch`) | Each slice's runs add up to its chunks' rows in the catalog, and copies agree | The whole index is given up and built again |

The count lies in the file's name, so a node lists it without reading anything. It cannot see an exchange of equally large chunks, which the first check does. Of a slice that has lost a partition it sees only an excess.

| Option | Why not |
|---|---|
| Counting the rows of every kept stage | Filters and aggregates change the count, so each map's report would have to carry one |
| Summing an index before its first reader commits | It would list all runs a second time on every night, and listing is already a large part of a quiet night's bytes |
| Failing the job when a reused index is short | The table has the rows, so building the index again gives the right answer |
| Deleting only the short slice | A node that is away would bring it back, and whatever spoilt one slice may have spoilt others without changing their counts |

## Giving runs up

`RunGenerations` has a record for each family of which anything has been given up. A generation is a random id, so a catalog from a backup cannot lead to a name being used twice.
`--again` gives its chunks' partition folders a new one, which goes into those chunks' names and so into the id of every slice that has one. A failed count, a result, or more than 2,000 folders give the whole family one.
The stages of one night share a generation, or each would discard what the one before had built. A record goes after 30 days without use, when the oldest runs have long expired.

| Option | Why not |
|---|---|
| Deleting, as before | It misses a node that is away |
| One generation for a table or a family | `--again` on one day would discard the whole index, and other jobs' runs. It was built first, and an existing test refused it |
| Listing the chunks that were given up | A million chunks do not fit a record |
| A field in the index register | That register may be lost or forgotten at no cost to any answer, and this may not |

## Cost

These are counted from the code, and not timed. The driver compares one digest for each chunk, and keeps eight more bytes for each run. A listed run takes two to four more bytes, beside about 130.
A task adds up one number for each batch. Each kept stage and each result reads one small record from ZooKeeper.
