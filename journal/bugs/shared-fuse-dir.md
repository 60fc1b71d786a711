# Two domains kept their copies in one directory

Script: `shared-fuse-dir`. A model that imitated sites' habits found it.

**Cause.** The list of shared file systems lacked FUSE, where a directory's lock stays on its client.

**Fix.** The nodes [show that their disks are distinct](../distinct-disks.md). The script also gives each node its own directory on the one file system, which no lock would have caught.
