# A flipped bit in one of Spark's spills gave wrong rows

**How it showed.** A bit flipped in a hash aggregate's spill, and the job completed with a wrong key.

**Cause.** We had set Spark's codec to zstd, which Spark uses without checksums.

**Fix.** `CheckedCodec` frames zstd's bytes as `CheckedRecords`, and ends them with a mark. Each record is verified before any of it is used. Spark's lz4 would
have noticed flipped bits, but not a file that was cut between two blocks. The failure is a `DamagedFileException`, which is the node's fault in a program's task too.

Reading every place where Spark or Carpool makes a temporary file gave three more that the codec does not reach:

- The rows that wait for a Python function's answers. `CheckedRowQueues` frames them.
- The local copy of another job's Parquet output, and of the rows that a program writes. Spark now reads them through `VerifiedFileSystem`.
- A task's result of over 1 MB, which waited in the block store. Results of up to 127 MB now go straight to the driver.

**Tests.** `ScratchFilesTest` flips a bit in each of the files, and cuts each short. `DamagedScratchTest` fails if an executor makes a kind of file that it does not know.
`carpool chaos` now flips bits in the executors' temporary files too.

**Cost.** 12 bytes for each 32 kB, and hashing on both sides. The codec is also that of tasks' code and broadcasts, so all of a pool's nodes must run the same build.
