# A node deleted a user's files in `receipts/` of its data folder

**Found by.** Testing of the operator's tools.

**How it showed.** A node was added on a disk that had `receipts/taxi.pdf`, which was ten days old. The next job deleted it. A file named `identity` was overwritten at once.

**Cause.** The check for a folder in use did not know `receipts/`, and took an `identity` that it could not parse for none. `Receipts` deleted every old entry, whatever its name.

**Fix.** A new node refuses such a folder. For the folders that are in use already, `Receipts` deletes only the names that it could have written.

**Test.** `NodeFolderTest.aNewNodeRefusesAFolderWithFilesThatItWouldTakeForItsOwn` and `ReceiptsTest.anOldFileThatIsNoListStays`.

**Cost.** None.
