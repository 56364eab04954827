# A data folder was closed to other users only when it was first used

**Found by.** A review of the promises on security.

**How it showed.** A folder in `data_dirs` whose mode had been widened, as by a restore, stayed so after a restart. Its subfolders were closed again, but another user who could write there could rename them or replace the label.

**Cause.** `DiskProbe` closed the folder only when it wrote the first label.

**Fix.** It also closes the folder whenever the node takes it into use, at a start or after a failure.

**Test.** `StoreFoldersTest.aDataFolderIsClosedToOtherUsersAtEachStart`.

**Cost.** A node no longer uses a folder that is open to others and that it cannot close.
