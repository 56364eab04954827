# A reply to the row of a hot key ran out of memory

**Found by:** testing of the SQL core's plan rules and operators.

**How it showed.** One customer had 80% of a million parcels. The join completed, but with a filter on the parcels the task that held that customer's row ran out of memory.

**Cause.** `MultiplyingJoins` looked only at sides that are whole tables. All the matches of one row return to one task, whose generated loop buffers them.

**Fix.** It now also takes the replies back if the other side has a hot key. It asks the samples that `SplitJoins` takes anyway. For a side that has a shuffle or partition folders it goes by the key's table, since other rules may still change that side.

**Not done.** `AttachExec` still buffers all the output of one row. A key just under the threshold for hot keys, or one that is computed above a shuffle, can still fill a small heap with wide rows.

**Test.** `MultiplyingJoinsTest.aHotKeyTakesTheReplyBackWhateverItsSideIs`.

**Cost.** Such a join shuffles its wide rows, with the hot key spread over many tasks.
