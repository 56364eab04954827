# Open: `up` on a full disk leaves a daemon that `down` cannot stop, and the pool then never starts

**How it shows.** The pool is down and its disk is full. `up` fails with a bare `java.io.IOException: No space left on device`. Make room. `down` exits 0, but one daemon still runs. From then on `up` fails with "small1 is already running: stop it first with `carpool down`", which does not help. Someone has to find the process and kill it by hand.

**Cause.** `ProcessGroup.start` (cli/src/main/java/carpool/cli/host/ProcessGroup.java) starts the process first and writes `run/NAME.pid` afterwards. If that write fails, the process is in no list, and neither `Startup.run` nor `down` knows of it.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** `up` on a full disk can leave a daemon that `down` misses. Make room, and kill that process.

**Test.** `known-bugs/run up-on-a-full-disk-leaves-a-daemon-that-down-misses` is expected to fail. [Its folder](../known-bugs/up-on-a-full-disk-leaves-a-daemon-that-down-misses/README.md) has the full description.
