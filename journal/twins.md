# The output's second copy

## The problem

Once shuffles are coded, the copy that P2 needs is the largest thing on the link: in the first version's night at 10M rows, 801 MB
against 634 MB of shuffles. Four jobs make nearly all of it.

## The options

| | Bytes for job 23 at 30M rows | Costs |
|---|---|---|
| Copy the file | about 700 MB | nothing else |
| Twin: send its rows, coded, to a second node that writes the same bytes | 164 MB | the last stage's CPU again |
| Cascaded coding, where both owners hear the same frames | less still; not built | a different code: a twin can't cancel what the first owner can |

## When to choose

We first built twins into the seating, chosen from the plan (b5325e4; it ran only in the simulation). But the plan can't tell: jobs 04
and 23 have the same shape and the same input, and one writes a few MB while the other writes the whole table.

Since the twins' round gains nothing from being sent with the first, it can as well be sent later. So the owners start writing, and when
an eighth of the parts are done their size and time are known. Twins are used if the link time saved is more than the cores' time
spent ([choosing-r.md](choosing-r.md)). A twin is only an offer: if it fails, lags or writes other bytes, that part is copied.

## What it gave

| | Outputs | `output_copy_bytes` |
|---|---|---|
| 10M rows, first version | 790 MB | 801 MB |
| 10M rows, 100 Mbit/s, r=4 | 790 MB | 200 MB |
| 30M rows, 202 Mbit/s, auto | 2,384 MB | 570 MB |

The twins' frames are reported as `output_copy_bytes`, not as `shuffle_bytes`: they are there for the copy, and have no uncoded
counterpart. So with twins the kernel's count can be less than the outputs' size.
