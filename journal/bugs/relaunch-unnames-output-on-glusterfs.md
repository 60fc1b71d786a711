# relaunch-unnames-output-on-glusterfs

Script: `test/privileged/outputs/relaunch-unnames-output-on-glusterfs.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The same on GlusterFS with its default settings, after two kills. It needs a last launch of under 1 s, so the script tries twenty times. With five tries it showed in 2 runs of 3. See [short-launch-unnames-output](short-launch-unnames-output.md).

**Cause,** by the finder's reading. berth.c:39, aside.c:20.

**Fix.** None has been tried yet, and the script is expected to fail.
