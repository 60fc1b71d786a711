# thawed-rank-reopens-given-output

Script: `test/privileged/outputs/thawed-rank-reopens-given-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Ranks open `--output` for each row, as allowed. A thawed rank's rows enter the new launch's file: 5 8 9 10 6 7 8. Status 0.

**Cause,** by the finder's reading. The public name is the live file; output.c:269 listens only on rank 0's node.

**Fix.** None has been tried yet, and the script is expected to fail.
