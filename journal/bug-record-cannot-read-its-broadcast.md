# Open: A record that was shuffled, cached or collected cannot read a broadcast that it holds

**How it shows.** A jar's objects keep a `Broadcast` in a field. Once they have been shuffled, cached or collected, `value()` fails the job with a message that says so. Stock Spark gives the value.

**Cause.** A stage brings only the broadcasts that `Packer` meets in its code. An `AttachedBroadcast` that arrives in a record is tied to none of them.

**State.** Open. It used to be a `NullPointerException`, and only the message is new. Writing the value into the records would copy a large broadcast for every batch. A fix would have each stage bring the broadcasts of the stages that it reads, and find them by id.

**For users.** Let the function hold the broadcast, or the record its value.

**Test.** `known-bugs/run record-cannot-read-its-broadcast` is expected to fail. [Its folder](../known-bugs/record-cannot-read-its-broadcast/README.md) has the full description.
