# A client of an earlier build rewrote an upgraded pool's records

**How it showed.** A client of 2b87f7e appended to a table of an upgraded pool and exited with 0. It wrote the table's record back without the fields that it does not know:
the table's id and its history of loads, which keeps a later append from adding a file twice. Its `run` submitted a job and then crashed.

**Found by.** A review of the code.

**Cause.** The guides say that builds cannot be mixed, but nothing checked it, and readers ignore unknown fields.

**Fix.** Every earlier client reads the record of the pool's nodes as it connects. The first upgraded node to join rewrites that record in a form on which those clients fail,
before they change anything, with an error that quotes "This pool has been upgraded" (`Lineup.refuseEarlierBuilds`).

**Not chosen.** A version number would not help, since the earlier clients check none.

**Test.** `LineupTest.anEarlierBuildIsRefusedWhetherOrNotThePoolHasChanged`. A real client of 2b87f7e was tried by hand.

**Cost.** That record has a new form, and the old one is still read. Earlier clients can no longer read from an upgraded pool either, and their error comes with a stack trace.
