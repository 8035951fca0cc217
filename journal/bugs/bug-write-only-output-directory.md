# A command could not write its output to a write-only directory

**Found by** a model-run review of the code.

**Symptom.** An output in a directory with mode 0300, such as a drop directory for statements, failed with "access denied".

**Cause.** The [removal of a killed run's temporary files](bug-killed-command-leaves-temporary-files.md) lists the directory. Keys and evidence also opened it, to sync the rename.

**Fix.** In a directory that cannot be read, nothing is removed, and the file is synced again after its rename.

**Test.** `WriteOnlyDirectoryTest`, in a process without root's capabilities.

**Cost.** A killed run's temporary file stays there.
