# two-runs-lose-whole-output

Script: `test/privileged/outputs/two-runs-lose-whole-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Two `kedge run`s of one job overlap on standing agents. Both exit with 0, the output is empty, and no file has any row.

**Cause,** by the finder's reading. runner.go:97 puts the output in place under a later launch that has yet to restore. That empties it, and takeover.c:157 begins a new one.

**Fix.** None has been tried yet, and the script is expected to fail.
