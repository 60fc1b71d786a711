# replaced-given-output-unnoticed

Script: `test/privileged/outputs/replaced-given-output-unnoticed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A copy takes the name of a live `--output`, as an editor's save does. All later checkpoints succeed without their rows. Status 0.

**Cause,** by the finder's reading. feed.c:34 compares no inode; flush.c:127 leaves `flushed` set if no descriptor is found.

**Fix.** None has been tried yet, and the script is expected to fail.
