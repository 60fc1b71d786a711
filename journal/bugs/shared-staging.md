# Agents deleted other nodes' staged files

Script: shared-staging. A model that tested Kedge's assumptions about file systems found it.

**How it showed.** With `KEDGE_STAGING` on a shared file system, checkpoints were saved with files missing.

**Cause.** An agent deletes each staging directory whose lock is free, and NFS shows a directory's lock only to the client that took it.

**Fix.** A directory's name has hashes of the host name and the boot ID, and an agent sweeps only those that match its own in either. The boot ID alone would leave
directories from before a reboot for ever, and the name alone those of ranks in containers. The sweep renames a directory first, so a live rank always notices.

**Test.** The script, which fails on 0.3.0.

**Cost.** On shared staging, the directories of a node that never returns stay. Programs linked statically with 0.3.0 keep the old names, which every agent sweeps.
