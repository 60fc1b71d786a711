# short-launch-unnames-output

Script: `test/privileged/outputs/short-launch-unnames-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a launch shorter than the name cache of `kedge run`'s node (MooseFS, 20 s), the finished output is a cut and its name is gone. The next allocation begins it empty. Both exit with 0.

**Cause,** by the finder's reading. berth.c:39 believes a cached name that exists; aside.c:20 then deletes the real one.

**Fix.** None has been tried yet, and the script is expected to fail.
