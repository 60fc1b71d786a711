# watch-linked-mesh-counts-as-read

Script: `test/privileged/watch/watch-linked-mesh-counts-as-read.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Each `{time}` set has a link to the mesh. A run that starts over is taken to have read its set, so nothing is pinned and the work is pushed out.

**Cause,** by the finder's reading. A link to a file is saved as a file, and the inotify watch follows it (watched/resumed.go:42).

**Fix.** None has been tried yet, and the script is expected to fail.
