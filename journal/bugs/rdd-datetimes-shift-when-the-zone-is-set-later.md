# The `datetime` values of an RDD shift if the session's zone is set later

**Found by** the testing of clients and connectors.

**Open.** [Its description](../../known-bugs/rdd-datetimes-shift-when-the-zone-is-set-later/README.md) says how it shows, and gives the cause.
It is what remains of [python-times-shift-in-a-second-session](python-times-shift-in-a-second-session.md). No fix has been tried.
