# A driver whose scratch folder was gone failed sound jobs

**How it showed.** The folder of the driver's node was emptied under its running processes. `status` showed all well, but jobs in that pod failed with `NoSuchFileException: .../scratch/driver/blockmgr-...` until the driver ended for another reason.

**Found by.** An audit of the promises under faults.

**Cause.** Spark makes a subfolder of the driver's `blockmgr` folder whenever it stores a block, even in memory. That fails once the folder is gone, and the driver took the error for the job's own.

**Fix.** The driver looks for that folder twice a second, and before it records a job's failure. If the failure is an `IOException`, it also tries to make a subfolder, which a full or read-only disk refuses. If either check fails, the driver leaves its pod to another node, where the jobs resume.

**Test.** `LostNodeTest.aDriverWhoseScratchFolderIsGoneFailsNoJob`. No test covers the full or read-only disk.

**Cost.** Programs that run beside such a driver end with it, as with any loss of a driver.
