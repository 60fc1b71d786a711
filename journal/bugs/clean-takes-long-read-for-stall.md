# `--clean` took a long read for a stall

Script: `clean-takes-long-read-for-stall`. A model found it.

**How it showed.** If each file took longer than `--node-wait` to read, `kedge run --clean` said that its drain made no progress, and freed nothing.

**Cause.** Only whole files counted as progress.

**Fix.** A verification counts the bytes of its running reads too.

**Test.** The script.

**Cost.** None.
