# Copying an open wallet released its lock

Found by a model-run tester of the wallet, by reading.

**Symptom.** An application copies the directory of its open Java wallet, as for a backup. A second process can then open the same store, and both append to its log.

**Cause.** `DirectoryLock` held a POSIX lock, which the kernel releases when the process closes any descriptor of the file.

**Fix.** The lock file also holds the owner's process id. A process that gets the POSIX lock still refuses while `/proc/PID/fd` shows that file open.

| Rejected | Why |
| --- | --- |
| `flock` or an open file description lock | Java 17 has neither without native code |
| A Unix socket, as in TypeScript | `Files.copy` fails on it, which would break those backups |
| The id and start time alone | A zombie, or a restored copy of the file, would keep the store locked |

**A bug in the first fix.** A model-run tester of the servers found that a killed node could refuse its own directory at every start in a new container. The stale id was then that of a thread of the
new JVM, whose `/proc/TID/fd` lists the process's descriptors. The id must now be another process's own.

**Test.** `DirectoryLockTest`, with real processes.

**Cost.** None. Without `/proc`, or between PID namespaces, only the POSIX lock protects: there, leave `lock` out of a copy that the wallet's own process makes.
