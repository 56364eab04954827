# Open: a job waits 90 s for the holders of a chunk

**Found by** the testing of the core.

**How it showed.** With both holders of a chunk down, a job failed after 90 s. The guide said 30.

**Cause.** There are two limits. An input for which no node is fit has waited 90 s since the first scheduler (`b5325e4f7`).
The 30 s came later (`633b467fc`), for tasks that run and [are denied a file](../out-of-reach.md). The guide stated the second for every file.

**Why the limit could not just be lowered.** Three things need the longer wait:

- A driver is ended after 30 s without ZooKeeper. If the holders are two of the three keepers, its stage would fail at the same moment, although a job must outlast a lost quorum.
- After a power cut, the driver may start a minute before two other machines do. Their jobs must resume.
- An input waits 60 s before it may use a node that is reserved for a stage which is suspected of crashes.

**A fix that was not enough.** The 30 s count only while none of those three applies (`NetworkHealth.haveAllGoneDown`): every holder is silent, this driver has heard from each before, and ZooKeeper has a quorum.
Otherwise the input still waits 90 s. So does one that has a single holder, because one machine's reboot should fail no job.

**Test.** `RerunsTest.anInputWhoseHoldersHaveGoneDownFailsAfterThirtySeconds`.

**Cost.** A job now fails if all holders of a chunk reboot at once and take between 30 and 90 s. That is what the guarantee says.

**What is left.** [The script](../../known-bugs/job-waits-90-seconds-for-a-chunks-holders/README.md) then still saw the job fail after 112 s, in one run on a very busy host. The cause has not been found. One guess is that a sampling run and the stage each wait in turn.
