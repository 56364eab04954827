# A notebook could repeat its first statement on a server that had started again

**How it showed.** In the client's code. If the server is lost after the first statement of a session has committed, and before it has sent any answer, the client sends the statement to the new server.
In one try by hand, a progress message had already arrived, and the client gave up as it should.

**Cause.** A Spark Connect client that is told that its session is unknown takes it that the statement never arrived. Spark refuses the repeat if it names the session on the earlier server, but a first statement names none.

**Fix.** The server answers such a client that the statement may or may not have run (`UnixConnectService`).

**Test.** `notebook.py` asks after a statement of an unknown session.

**Cost.** A first statement that really never arrived fails too, if the server has had no other call of its session.
