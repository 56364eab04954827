# What a connection may do before it has authenticated

## The problem

A review of version 0.1.0 found that turning on Spark's authentication is not enough. Spark checks some kinds of message and not others, and it buffers a
message of any size before it checks. That exposed the secret, and let a stranger exhaust a driver's memory. Our test had sent one kind of message to
the ports of an idle pool, so it saw none of this. Nor did it see the ports of programs, notebooks and commands, some of which had no authentication at all.
The review also found that 200 idle connections lock out the dashboard, that a few stall ZooKeeper's elections, and that the token of
`carpool connect` could be taken by another user and never expired.

The rule now is the same on every port: before it has authenticated, a connection may send only the handshake, and may not keep anything for long.

## Spark's servers

| Option | Verdict |
|---|---|
| A Spark plug-in that adds a handler to each server | It works, but a context binds its RPC port before it starts plug-ins, and its block server after. That leaves a window at every start, and a stranger can wait for one. A program can also replace `spark.plugins` |
| A Java agent that rewrites Spark's server | No window, but it is a patch to Spark by another name |
| Spark's TLS for RPC | Not tried. It would put a key store and more settings into every process, and a program could still turn it off |
| **Take the place of the logging handler that Spark puts first in every pipeline** | One field, set once before Spark starts. It covers every server of the JVM from its first connection, whatever its settings |

`TransportGuard` then has Spark build a pipeline, and refuses to start if the guard is not in it. A server without authentication hears nobody.

Wrong guess: that a connection is safe once Spark calls it authenticated. The handshake has no part that the server chooses, so one that was overheard can be
repeated. The repeater does not learn the session's key. So the guard lets nothing come along with the handshake, and counts a connection as authenticated
only when its first message has been decrypted.

A program's settings are checked by `ContextCheck`, for the same reason: its UI too is bound before any plug-in starts.

## PySpark's sockets

The worker daemon forks for each connection before it asks for the secret. The accumulator server takes one connection at a time, and a result server takes
only the first. Spark 4.1 can put all of them on Unix sockets, so they are now in a folder of mode 0700. Spark allows 61 characters for that folder, fewer than a node's
scratch folder may have. A folder in `/tmp` would be left behind by each kill, so the folder is named through `/proc/PID/fd`.

Py4J has only TCP, and sees a connection only once that has begun with the token. The first version gave our socket factory to Py4J's builder, which accepts it and
does not use it. The new test caught that.

## Idle connections

A limit that turns new connections away is how the dashboard was locked out, and ZooKeeper's own limits are of that kind. A limit for each address fails on one
host, where hundreds of daemons have the same one. `PendingConnections` always admits, and displaces the oldest connection of the address that has the most. A stranger who shares a member's address
must open 256 connections or more within one handshake to displace it. That is a flood, which we do not claim to withstand.

ZooKeeper shook hands for its election port on the thread that accepts, and started a thread for each connection to its quorum port. Both now get only connections that have finished TLS.

Of the review's figures we reproduced these on version 0.1.0: idle connections lock out the dashboard (tried with 600), and with 40 slow ones on each ZooKeeper port, three servers
were not all serving again 90 s after one had restarted. One frame of 300 MB was taken whole, but did not kill the idle driver that we tried it on.

Now, with 1,500 connections on each of nine ports of one node and on the dashboard's host port, on a busy machine, `/metrics` answered and a job completed. The daemon grew
from 121 to 250 MB and from 56 to 247 threads, and all those connections were closed 25 s after the last was opened. The queue of ZooKeeper's election port holds only 50
connections, so during such a burst a connection may have to be tried again a second later.

## The token of `carpool connect`

| Option | Verdict |
|---|---|
| Print `localhost`, and listen on both 127.0.0.1 and ::1 | It depends on what each client's resolver makes of the name |
| Print `127.0.0.1` with Spark's `token=` | PySpark then insists on TLS |
| Register each token with the server | It must be withdrawn after a kill, follow the server when that moves, and be tied to one port |
| Check a connection's first call, and then relay bytes | gRPC shares a connection among a process's sessions, so later calls would go unchecked |
| **Print `127.0.0.1` with a parameter of our own, which clients send as a header, and check every call in the command** | The token exists in one process only. A stranger's bytes never reach the pool |

The server then needs no token, and listens on a Unix socket behind the pool's mutual TLS.

The dashboard's link already had a numeric address. But it was printed for whatever listened there, even if the node was down. Now the node must prove that the port is its own.
