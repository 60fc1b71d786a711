# second-writer-of-output

Script: `test/privileged/outputs/second-writer-of-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A `popen` child's rows from before the checkpoint are lost. Status 0.

**Cause,** by the finder's reading. relay.c:126 needs a write.

**Fix.** None has been tried yet, and the script is expected to fail.
