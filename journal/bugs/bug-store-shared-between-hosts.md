# Two hosts could open one TypeScript store

**Found by** a model-run review of the known faults, by reading.

**Symptom.** On a network file system, a second host opened a `FileStore` that the first had open, so each could overwrite the other's evidence.

**Cause.** The lock is a Unix socket. Another host's socket refuses connections, as a dead process's does, and was deleted as stale.

**Fix.** On Linux, `FileStore.open` refuses NFS, SMB, Ceph, Lustre, GFS2 and OCFS2, by `statfs`.

**Test.** `network-file-system.test.ts`, with a mock of `statfs`. No real network file system was tried.

**Cost.** A single host can no longer keep a store there either. FUSE and other operating systems are not checked, since their types do not say whether they are shared.
