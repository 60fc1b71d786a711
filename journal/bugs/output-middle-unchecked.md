# output-middle-unchecked

Script: `test/privileged/outputs/output-middle-unchecked.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With the spare deleted, a changed byte in the last 4 MiB record passes the restore, and stays in the output.

**Cause,** by the finder's reading. SUMMED_IN_CALL, client/c/outputs/survey.c:8.

**Fix.** None has been tried yet, and the script is expected to fail.
