# Two cores

We promise `./carpool demo` and `mvn verify` on 2 cores and 24 GiB. We tried both on virtual machines of 24 GiB,
with everything confined to two cores by `taskset`, and Maven's downloads already made. The machines were unequal: the
same build took from 37 to 91 s.

## What failed

**The first build, 3 times in 7.** Maven ran on C1 alone, which also shrinks the code cache to 48 MB. A first build
compiles the Scala compiler's bridge as well, and filled it. It now has 240 MB, and no build has failed since.

**`LostNodeTest` lost an output.** It wipes each node in turn, with `up` in between. `up` counted a node as ready when
ZooKeeper listed it and its port was open. But ZooKeeper still listed the killed daemon, and the new one opens its port
before it has fetched anything. Slow commands had hidden this; it showed once they were faster. Now `up` asks each member
whether it has caught up. Killing, wiping and restarting a node six times, `up` had returned with the node still empty 5
times; now never.

**`chaos` hung for any user but root.** `mount -o remount` repeats a tmpfs's options, among them an owner's id that the
user's namespace does not know, so the full-disk fault retried for ever. It now passes the size alone.
Every system test has passed as an ordinary user, though not all at one commit.

No liveness threshold had to change: `ChaosTest` and `NightTest` passed even on one core, in 537 and 682 s.

## What a command costs

The tests call `./carpool` hundreds of times. Their pools all have a link, and `up --link` recorded no class archive. Now it
does, and commands run on C1 alone. Seconds, with user CPU in brackets, from one or two runs each:

| | Before | After |
|---|---|---|
| `get` of a small output, on a link | 2.6 (3.3) | 1.4 (1.2) |
| `status`, on a link | 1.8 (2.6) | 1.0 (1.1) |
| `get` of 81 MB, without a link | 2.2 (2.6) | 1.3 (1.3) |

C1 alone was wrong for `load`: 4.5 s in place of 5.7 for 200,000 rows of CSV, but 23 in place of 15 for 8 million. `load` and
`reference` have the executors' inlining limits instead, which took 5 to 10% off their time. The executors' compiler
directives were left out, because the JVM announces them on standard output.

## The times

The demo took 193 s after the build, and 120 s where no link could be shaped. `mvn verify` was timed in parts, on
several machines, so the total is a sum. All of them passed.

| | Seconds | | Seconds |
|---|---|---|---|
| Lint and unit tests | 379 | `LostNodeTest` | 227 |
| The build for `./carpool` | 55 | `RestartTest` | 200 |
| `NightTest` | 304 | `PoolLifeTest` | 144 |
| `ChaosTest` | 297 | `WrongBytesTest` | 140 |
| `SameBytesTest` | 255 | `DemoTest` | 120 |
| `SqlTest` | 236 | `BadInputTest` | 99 |
| `LinkBytesTest` | 230 | `WarmUpTest`, `StrangerTest` | 77 |

That is 46 minutes. The sum before the commands got cheaper was about the same: the machines differed by more than was saved.

At `96437c3`, with programs, streaming jobs, night files and pods, the parts summed to 59 minutes on eight machines, and all passed: the unit
tests took 10, `ProgramsTest` 7 and `NightTest` 5. `ChaosTest` was skipped there, for want of nftables, and so was the browser. The demo took 156 s.
