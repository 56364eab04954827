# Handing a shell's variables to a program

**The problem.** In client mode Spark's driver has its submitter's variables, so ours must have them too. Release 0.6.0 stored them with the job, apart from those that looked secret, and so [stored passwords under harmless names](bugs/spark-submit-stores-the-shells-passwords.md).

| Option | Why not, or what it costs |
|---|---|
| A longer list of secret names | It will miss others |
| Encrypt them with the pool's secret | That secret is in the same folder, and in the same backups |
| An ephemeral znode | ZooKeeper's log has it on disk all the same |
| The program calls the command | Nodes would have to reach the submitting machine, which nothing else needs |
| The command calls the driver | It must follow every change of driver, pod and try, and drivers serve no such calls |
| **Ask and answer through ZooKeeper, under a key that is never stored** | Three small writes for each try |

Only the last was built. The process that needs the values makes an X25519 key, and publishes its public half. That is the program's own JVM for a script, and the driver for a jar, whose process needs them as it starts.
The command encrypts its answer under that key and another that it forgets. The disks then have only text that no stored key opens.

While the command runs, a member of the pool could ask in the program's place. A member can also read a running program's variables, so those that look secret still stay with the command.

**Retries.** With a run id, the job's settings still have one digest of all the lasting variables together. To name those that have changed, the record has two bytes of a keyed digest of each, which are too few to confirm a guess.
