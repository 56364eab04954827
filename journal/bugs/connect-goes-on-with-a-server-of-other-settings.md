# `connect` went on with a server of other settings

**Found by:** testing of the clients and connectors.

**How it showed.** A command slept until its server had ended, and a colleague started one without its `--conf`. The command woke, and served that one at its old address.

**Cause.** The options were compared once, as the command started. Each command also started an ended server with its own options.

**Fix.** `ConnectSession` checks every server that it meets. It must have the command's options, and also the settings, files and Python of the first that the command served. A command that has only joined a server submits that server's own job again.
After 10 s without news of its server, a command relays no connection until it has checked again, since the shared server's successor has the same port.

**Test.** `PausedNotebookTest.aCommandThatHasSleptServesOnlyAServerLikeTheOneThatItHad`.

**Cost.** None.
