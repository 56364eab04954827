# `restart` from a shell without `JAVA_HOME` moved a node to another Java

**Found by** testing the fix of [restart-forgets-the-pools-variables](restart-forgets-the-pools-variables.md).

**How it showed.** A pool was started with `JAVA_HOME` at Java 21, on a host whose `PATH` has 17. After `carpool restart small3` from a shell without the variable,
a job [split one value into two groups](node-on-another-java-splits-groups.md).

**Cause.** The new daemon got the pool's `JAVA_HOME` in its environment, but its command line named the Java of the `restart` command.

**Fix.** `Jvm` starts a process on the `JAVA_HOME` of the environment that it gets, if that is not the command's own. If the folder has gone, the command's Java is used.
A node that still ends up on another version, as when only the `PATH` differs, is refused when it joins.

**Test.** `JvmTest.aDaemonRunsOnTheJavaThatItsEnvironmentNames`, which was seen to fail without the fix.

**Cost.** Such a daemon does not get `-XX:TrimNativeHeapInterval`, which its Java may lack, and so keeps about 20 MB more.
