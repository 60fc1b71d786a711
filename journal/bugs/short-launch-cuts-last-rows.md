# short-launch-cuts-last-rows

Script: `test/privileged/outputs/short-launch-cuts-last-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With the cache of short-launch-unnames-output, `--output` lacks the rows after the last checkpoint. They are in a cut. The status is 1, and the message names another file.

**Cause,** by the finder's reading. berth.c:39, aside.c:40.

**Fix.** None has been tried yet, and the script is expected to fail.
