# A record that was shuffled, cached or collected could not read a broadcast that it holds

**How it showed.** A jar's objects keep a `Broadcast` in a field. Once they had been shuffled, cached or collected, `value()` failed the job. If the program sent collected records back, as with `parallelize`, they could read the value of another broadcast.

**Cause.** A stage brought only the broadcasts that `Packer` met in its code, and an `AttachedBroadcast` named one by its place in that stage's list.

**Fix.** It names the value by its digest, which means the same in every stage and every try. A stage also knows the broadcasts of the stages that it reads, and an executor fetches one only if a record asks for it. In the program's own process a record reads the original, and `Packer` sends that along when such a record goes back to the tasks.

**Option not taken.** Writing the value into the records would copy a large broadcast for every batch.

**Test.** `StockProgramsTest`, with `ProgramsWorld.java`, under Java's serializer and Kryo.

**Cost.** A stage's code is larger by a handle for each broadcast in its lineage. Stages that use a broadcast have new ids, so an older build's map outputs of them are not reused.
