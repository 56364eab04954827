# Programs that waited to move held up the others

**How it showed.** Three programs waited to move to another node until a fourth had ended. No other program of the pod could start meanwhile.

**Found by.** A reader of the fix for [a moving program](moving-program-fails-its-neighbours.md).

**Cause.** A driver runs four programs at once, and a program kept its place among them while it waited.

**Fix.** It gives the place back for as long as it waits. So does one that waits for the driver to leave a draining node.

**Test.** `MovingProgramTest`, which now has three programs move.

**Cost.** None.
