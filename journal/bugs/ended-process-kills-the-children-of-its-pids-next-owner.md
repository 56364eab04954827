# The end of a program's process killed the children of whoever had its pid next

**Found by** a test that failed now and then on a busy host, where a command of another test was killed.

**How it showed.** A finished script's process was kept for the next job, and died while it was idle. An unrelated shell got its pid. At the next job the driver killed that shell's child.

**Cause.** `Child.kill` and `LocalChild.kill` called `Process.descendants` on a process that had ended. The JDK compares start times when it kills a handle, but not when it lists a handle's children.

**Options.**

- Ask `isAlive` first. The process can still end, and its pid be reused, before the listing.
- Kill only by `ProcessTag`. A program has another tag than its driver, while the guard that would kill the program has the driver's. So the guard could die first and leave the program running. A host with a hard limit on file locks has no tags at all.
- List first, and ask `isAlive` afterwards. A process that is alive after the listing had its pid throughout, so this leaves no window. We chose it.

**Fix.** `Descendants.killWith` does that for every caller.

**Test.** `DescendantsTest.anEndedProcessSparesTheChildOfItsPidsNextOwner` chooses the next pid in a PID namespace of its own. It was seen to fail without the question.

**Cost.** None. The orphans of an ended process were never found by this listing.
