# Keeping the link to holders of the pool secret

## The problem

The network is shared with strangers. They must not read data, forge it or make calls, and a restart must not reuse a nonce. Every
byte of a shuffle is encrypted once and decrypted up to r times, mostly by JVMs that started seconds ago.

## The choice

**The secret** is a folder of mode 0700: a random 256-bit key, and one self-signed P-256 identity in a PKCS12 file that ZooKeeper
can use too. All other keys are HMAC-SHA256 of the key and a purpose. Members are not told apart: whoever has the folder is trusted.

**Calls** use mutual TLS 1.3, and both ends trust only that identity. Unix sockets have mode 0600 instead.

**Frames and acks** use AES-256-GCM. Each start of a sender draws a random 64-bit session, which selects the key, and
the nonce is a counter that repairs and acks advance too. So nothing is stored, and a node that is rolled back reuses no nonce. (A million
sessions share one with probability 3 in 10^8, by arithmetic.) The header is clear, so the kernel can filter on it, but authenticated.
A session is remembered only after a datagram of it proved authentic, and at most 1,024 are.

## What was tried

One connection, 1 MB answers, both ends in one JVM, on a busy host; successive rounds of 315 MB:

| TLS | MB/s | CPU seconds, first and last round | First call |
|---|---|---|---|
| The JDK's | 98, 205, 225, 278, 304, 323 | 6.8, 1.6 | 240-328 ms |
| **BoringSSL** | 282, 446, 531, 556, 535, 512 | 4.4, 1.0 | 78-282 ms |

Wrong guess: the first trials gave only 200 MB/s, and encryption was suspected. It was the heap: with an 8 MB old generation, 1 MB
messages caused 83 full collections in 1.9 GB.

Netty does not expose BoringSSL's bare AES-GCM, so frames use the JDK's. From cold, in rounds of 18 MB, it ran at 62, 294 and 996 MB/s, and then
mostly near 2 GB/s. Warming it with 20,000 tiny datagrams took 188 ms and gave 1.3 GB/s at once, but raised an idle process from 104 to 115 MB to
save a third of a second. Left out. The fast code is the C2 compiler's: never run a node with `-XX:TieredStopAtLevel=1`.

A small call behind 60 MB of answers on the same connection, at 100 Mbit/s, took 15 to 33 ms (`MessageEncoder`, and `TCP_NOTSENT_LOWAT`).

## What checks it

`CallsTest` has callers with no TLS, no certificate and another pool's, and a server of another pool. `UdpFramesTest` has a stranger
and garbage. `FuzzTest` mutates valid inputs of every parser from a seed, bounds what each input may allocate, and
checks that no changed datagram is delivered. It is not coverage-guided. Its six targets passed a million inputs each
(`-Dcarpool.fuzz.inputs=1000000`, 177 s).

## What it does not do

- A recorded frame can be replayed, and arrives as a duplicate. The layer above must bind a payload to what it belongs to and
  verify it, as it must for the network's own duplicates. An ack names its sender's session, so it is worthless to any other.
- Who talks to whom, and how much, is visible. A stranger can still flood the link.
- There is no forward secrecy for frames, and changing the secret means restarting the pool.
