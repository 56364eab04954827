# A program that ran again for its lost output deleted its saved files

**Found by** the testing of this release's fixes. No release had it.

**How it showed.** A restartable program called `shutil.rmtree(folder)` and then saved to that folder. Its output was lost and made again, and the folder was gone.

**Cause.** The first fix for [remade-program-overwrites-rows-added-since](remade-program-overwrites-rows-added-since.md) replayed a program without any of the writes that Carpool can see. So the deletion was repeated, and the save was not.

**Fix.** A program is replayed only if all its recorded writes went to the pool's own tables, which its code cannot clear unseen.

**Test.** `RunIdTest.aProgramThatSavedToAPathDoesNotRunAgainForItsOutput`. It was seen to fail without the fix.

**Cost.** If both copies of the output of a program that saved to a path or a database are lost, its night fails. What it saved stays where it is.
