# Open: A job that crashes executors can fail a sound job that cannot be kept apart from it

**How it shows.** A jar's function ends its executor with no shutdown hook: native code crashes, or it calls `Runtime.halt`. A sound job with a long task in that executor fails with "failed 16 times … ExecutorLostFailure".

**Cause.** Nothing tells the driver which task ended the executor, so each of them loses one of its 16 tries. Such stages are moved to nodes of their own, but that cannot help where the nodes share one executor, or where no node can be spared.

**State.** Fixed where each node has its own executor (`CrashIsolation`). Once an input has lost three executors, and its stage has lost one together with another stage, the stage's tasks are retried on nodes that run no other stage.
That confines the guilty stage and protects the sound one, without knowing which is which. Losses to another task's `System.exit` count too, since a job that kept calling it kept a long task from ever finishing.
A stage gives its nodes back when those inputs finish, and changes a node after four crashes there. One node always stays open to all, and a stage takes a second only while over half stay open.
A task that has waited 60 s for an open node, or has failed four times for other reasons, may run on any. `CrashTest` shows all this in the simulation.

Excusing every shared loss was rejected, since it only gives the guilty stage longer. So was excusing the older of two stages.

**Cost.** While a node is isolated, other stages lose their replicas there and fetch rows again, and the isolated stage's retries have under half of the pod, or one node.

**What is left.** A pool whose nodes share an executor, and a pod with fewer nodes than stages that lose executors together. A task that must not be repeated fails at the first crash, as at any loss.

**For users.** Cancel the job that crashes, and run the other again.

**Test.** `known-bugs/run job-that-crashes-executors-fails-its-neighbours` is expected to fail.
