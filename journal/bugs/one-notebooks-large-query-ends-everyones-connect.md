# One notebook's oversized query ended the shared server and every `carpool connect`

**How it showed.** One session's query needed more than the server's heap. The job `connect` failed, every `carpool connect` exited, and their addresses were worthless.

**Cause.** `ConnectSession` started another server only after one that had ended well.

**Fix.** Once a server has answered, `carpool connect` also starts another after one that has failed, whatever the reason, and prints that reason. It gives up after three starts in a row that never answered. A cancelled server stays cancelled.

**Test.** `StockProgramsTest.aNotebookServerThatRanOutOfMemoryIsStartedAgainAtTheSameAddress`.

**Cost.** None. Every session of the failed server is still lost, and each notebook has to make a new one.
