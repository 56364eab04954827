# Every job against its computed load

## A small table joined to a mirrored one

On 53 nodes at r=2, [such a table once sent 4.5 times its load](choosing-r.md#mirrored-tables-and-a-wide-pods-fixed-costs), nearly all in pulls. Both sides of a join have gone to the same partners since ae19a740, but nobody had run the case again.
On 7,35,11 nodes at 200 Mbit/s, a table of 280,000 rows was joined to a mirrored one of two million, with `--coding 2` and the hint `MERGE`.
With two copies, its stage sent 2.78 MB for a load of 2.51. Mirrored, it sent 1.75 for 1.40. Neither pulled anything, whether the job wrote the rows or one total. The four jobs as a whole were at 1.09 to 1.12.
`SharesTest.theSidesOfAJoinGoToTheSamePartners` guards it.
