# `up` on a full disk left a daemon that `down` missed

**How it showed.** `up` failed on a full disk. `down` then exited with 0, but one daemon still ran, and every later `up` failed with "already running".

**Cause.** `ProcessGroup` started a process first, and recorded it in `run/` afterwards. A failed write, or the death of `up` in between, left it in no list.

**Fix.** The process is held back until its record is written, and ends if its parent closes the pipe first. If `run/` is lost, `RunningDaemons` finds the pool's daemons by their main class and working folder, for `up`, `down`, `status` and `rotate-secret` alike.

**What was tried or rejected.** Killing the child when the write fails would not cover the death of `up`. The holder of `daemon.lock` may be another pool's daemon, if two pools name one folder.

**Test.** `ProcessGroupTest.aProcessThatCannotBeRecordedNeverRuns` and `LocalPoolTest.aDaemonWhoseRecordIsLostIsFoundAndStoppedByItsOwnPoolAlone`.

**Cost.** A command that finds a node down lists the host's processes once.
