# `restart` from a shell with another Java left a node down

**Found by** a review of what [an earlier fix](restart-forgets-the-pools-java-home.md) left open.

**How it showed.** A pool was started without `JAVA_HOME`. `restart` ran with another Java first on its `PATH`. It stopped a node, which the pool then refused.

**Cause.** The new daemon inherited the old one's variables, but not the Java that the `PATH` had given it. And nothing was compared before the stop.

**Fix.** A daemon's Java now counts among the variables that its successor inherits (`LocalPool.environmentFor`). That alone would not help if the command sets `JAVA_HOME`, or if the installation was patched in place.
So `restart` also starts a small JVM on the Java that the node would get, and stops nothing unless its `JavaEdition` is that of the other nodes.

**Test.** `RollingRestartTest.aNodeKeepsThePoolsJavaOrIsNotStopped`, on a copy of the JDK whose time zone rules have another version.

**Cost.** One short JVM for each node. To move a node to a patch release in another folder, give `restart` its `JAVA_HOME`. With `--command`, Carpool cannot know the Java beforehand, and the restart stops at the first node that stays away.
