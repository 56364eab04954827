# An overwrite on S3 needed rights outside its target

**Found by** testing of the clients and connectors.

**How it showed.** A job that might write only under `dw/orders` could append there, but its overwrite failed with `AccessDeniedException`. Spark does both.

**Cause.** A save that makes or replaces its whole target keeps its staging folder and its lock in the target's parent, so that one rename makes the target appear.

**Fix.** On an object store, such a save first tries to write beside its target. If that is refused, it stages and locks inside, and replaces the target's entries one by one, under the same plan and undo.
Always staging inside was rejected, since a new path would then seem to exist while it is written, and after a killed save.

**Test.** `ObjectStoreSaveTest.anOverwriteNeedsNoRightsOutsideItsTarget`, which cuts the commit off after each change, and `norDoesASaveToANewPathWhichStillGivesWayToAnother`.

**Cost.** Such a save makes and deletes one empty object more. Under that narrow policy, a failed save may leave a new path as an empty folder, as on Spark.
