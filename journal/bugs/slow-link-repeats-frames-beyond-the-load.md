# On a slow link, a wide pod repeats frames beyond its load

**Found by** the testing of the exchange on mirrored pairs.

**Open.** [Its description](../../known-bugs/slow-link-repeats-frames-beyond-the-load/README.md) says how it shows, and gives the cause.
There has been no time to try a fix. [Earlier measurements](../lagging-nodes.md) show the same excess.
