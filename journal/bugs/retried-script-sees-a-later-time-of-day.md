# A script on a lake sees a later time when it is retried

**Found by** testing of the operator's tools.

**State.** Open, with [a script](../../known-bugs/retried-script-sees-a-later-time-of-day/README.md). It is what [the fix for retries after midnight](resumed-script-reads-the-clock-anew.md) does not cover.
