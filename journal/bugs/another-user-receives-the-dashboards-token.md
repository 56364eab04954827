# Another local user could receive the dashboard's token, and use it

**Found by** reading the limits that the guides state.

**How it showed.** On the loopback address the dashboard has no TLS. While a node is down, any user of the host can listen on its port, and an open page or Prometheus then sends the token there.
With it, that user could see the pool's jobs and errors until the secret was replaced.

**Cause.** The token alone opened the dashboard, although nothing proves to a browser who listens on a plain port.

**Fix.** Without TLS, the token works only on a connection that the pool's own account, root or an account in `CARPOOL_DASHBOARD_USERS` has made. The default for the last is `prometheus`.
Another user can still receive the token, and gets status 403 with it. `LocalViewers` decides this, for the nodes and for the proxy of a pool that has a network of its own.

Two other fixes were considered. TLS on the loopback address would make a browser warn for the pool and for an impostor alike. A token that ends with its node's process would sign out every open page and Prometheus at each restart.

**Test.** `WebServerTest.theTokenIsWorthlessToAnotherUserOfTheHost`.

**Cost.** A colleague who looks at a one-host pool from another account must be named. Each connection that shows the token costs one reading of the kernel's list of sockets.
