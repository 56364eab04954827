# A `disks --add` that was undone took confirmed copies away

**Found by.** Testing of the operator's tools.

**How it showed.** Two nodes were each given a sound folder and one that hung. A table was loaded during the minute for which the commands waited. They then undid their changes, and the table could not be read.

**Cause.** A node uses each folder as soon as it works, but `DiskChange` removed all the added folders if one failed.

**Fix.** It removes only those that the node reports as failed or hung, and does not use. The message names the folders that stay. If the node does not answer, all stay.

**Test.** `DiskChangeTest`.

**Cost.** The command can now fail with a part of its change made.
