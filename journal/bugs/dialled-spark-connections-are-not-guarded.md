# A stranger whom Spark dialled could have it deserialise any object

**How it showed.** A process without the secret listened on a dead driver's port. An executor dialled it, and deserialised the object that it sent.

**Cause.** `TransportGuard` guarded only the connections that Spark accepts. Spark handles requests on those that it dials too, even before the handshake is over.

**Fix.** Every dialled connection, for RPC or for blocks, lets in one small answer to its challenge, and then nothing until the client next writes.
Waiting only until the cipher is in the pipeline would not do: another thread adds it, and Netty passes reads by a handler that is still being added. A stranger could
reach that moment by relaying the challenge to a real member.

**Tests.** `TransportGuardTest` and `StrangerTest.aStrangerOnTheDeadDriversPortsIsNotHeard`.

**Cost.** A process with the wrong secret now logs that its connection was closed, and not the server's reason.
