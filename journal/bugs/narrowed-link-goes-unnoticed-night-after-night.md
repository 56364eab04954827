# A driver kept a far too high rate of the link, night after night

**How it showed.** A pool's figure was 10 Gbit/s, and its link narrowed to 40 Mbit/s. The sixth night still ran uncoded and copied its output, and sent 50 MB where a driver that knew the rate sent 5.

**Found by.** Testing of the limits.

**Cause.** Slow transfers prompted a check only after 20 s without a break, and each night filled the link for 10. A night checked the figure beforehand only if it read 30 s of that figure, so the more wrong the figure was, the smaller every night seemed.

**Fix.** Slow transfers add up across stages and nights, until the link is gauged or some transfer reaches half of the figure. Any night that reads 500 MB checks a figure that nothing has confirmed for ten minutes, with at most one byte for each 240 that it reads. That fills any link on which the night would take minutes. The sixth night now sent 5.1 MB.

**Not done.** A new driver still starts from the pool file's figure. The rate in the journal could as well be one that a starved host once read, and a restart is now the way to forget that. Smaller nights still run by the wrong figure until their slow transfers have added up, which took three of those nights.

**Tests.** `LinkRateTest.shortNightsOnALinkThatHasNarrowedAddUp` and `aNightThatSeemsSmallOnlyByAWrongFigureChecksIt`. Both were seen to fail without the fix.

**Cost.** On a fast link, a night of over 500 MB sends up to 0.4% of what it reads for the check, at most once in ten minutes, and waits up to half a second for it.
