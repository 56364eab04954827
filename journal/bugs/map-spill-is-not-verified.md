# A flipped bit in a map's spill gave wrong rows

**How it showed.** A map output that outgrew its buffer went to a spill file. A bit flipped there, and the job completed with a wrong value.

**Cause.** `MapOutputWriter` took each piece's digest from the bytes that it read back, so the digest vouched for the damage.

**Fix.** Each block's checksum is taken before it leaves memory, and compared when it is read back. A mismatch is the node's fault, and the task runs again.
A file that was cut short was already noticed.

**Test.** `ShuffleWorkerTest.aMapOutputIsNotMadeFromADamagedSpill`.

**Cost.** Spilled bytes are hashed twice more. No format changed.
