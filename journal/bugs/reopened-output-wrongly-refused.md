# reopened-output-wrongly-refused

Script: `test/privileged/outputs/reopened-output-wrongly-refused.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A model that has `--output` open at `kedge_open`, and then opens it for each row, is refused. The message blames fanotify.

**Cause,** by the finder's reading. kdg_admit_given_outputs in output.c makes no listener for an open file.

**Fix.** None has been tried yet, and the script is expected to fail.
