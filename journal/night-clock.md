# Timing a night when clocks disagree

## The problem

A job's time was the driver's wall clock at its end, less the client's wall clock at submission. A client whose clock was five
hours behind made a one-second night five hours long, and `run` exited with 4 for a deadline of an hour. A client that was ahead
hid a real miss in the same way. `NightFileTest` reproduces both.

## The options

These were reasoned about, and only the last was built.

| Option | What still goes wrong |
|---|---|
| The waiting client times the night with its monotonic clock | A detached night has no client, and a paused client sees a late end. `history` and the dashboard stay wrong. |
| Stamp both ends with ZooKeeper's clock | That is the clock of ZooKeeper's leader. Any jump of it during the night, and any change of leader, enters the result. |
| The median of the three ZooKeeper servers' clocks | An external ensemble does not offer them. |
| **Ask ZooKeeper for the night's age once, then count with the monotonic clock** | See below. |

`NightClock` does the last. A driver first sees a night within moments of its submission, so both of ZooKeeper's timestamps nearly
always come from one machine at almost one time. The night's other times stay on the submitting client's clock, which is the one that
its user wrote the deadline by, so no stored record changed its form.

## What remains

A driver that takes over in mid-night asks ZooKeeper again. If ZooKeeper's leader then has another clock than at submission, the times in
`history` are off by the difference. A waiting `run` does not report a miss for that, because it also checks the deadline on its own
monotonic clock. `carpool doctor` warns of clocks that disagree.
