# dead-disk-copies-count

Script: `dead-disk-copies-count`. A model that tested the core under load and faults found it.

**How it showed.** A node's disk died, and the node stayed up. A pin that waited for the store had one copy there, which still counted, so
nothing was repaired. The pin was lost with its other holder.

**Cause.** The agent's only look at an idle file was an `lstat`, which the kernel answers from its cache, and only "no such file" counted.

**Fix.** Every 10 s the agent reads the first block of each file, past the page cache. A file that is missing or gives a medium error is
reported as damaged at once, and one with any other error the second time. If a read hangs for 30 s, all files are reported. The leader then
repairs as for any damage, and a disk that comes back has its copies verified and counted again. Nothing is deleted on this evidence.

Having the leader discount every disk in trouble was the other option. Trouble is only noticed by writes, so it misses a node that has stopped
saving, and it would copy everything off a disk that is merely full or read-only.

**Tests.** The script, `TestAFileThatKeepsFailingIsReported` and `TestTheFilesOfADiskThatHangsAreReported`.

**Cost.** One 4 KiB read for each file every 10 s. Decay in the rest of a file is still found only when that is read.
