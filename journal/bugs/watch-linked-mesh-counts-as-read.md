# A read of a linked mesh counted as a restart

Script: `test/privileged/watch/watch-linked-mesh-counts-as-read.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Each `{time}` set has a link to the mesh. A run that starts over is taken to have read its set, so nothing is pinned and the work is pushed out.

**Cause,** by the finder's reading. A link to a file is saved as a file, and the inotify watch follows it (watched/resumed.go:42).

**Fix.** A file that a set only links to is not watched for readers. Even a read of the set's own files now leaves [a pin for some launches](../reads-prove-nothing.md), which covers hard links.
