# ranks-in-turn-replace-output

Script: `test/privileged/outputs/ranks-in-turn-replace-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Ranks name, append to and withdraw one output in turn. It has only the last rank's row. Status 0.

**Cause,** by the finder's reading. takeover.c:238 begins it anew, though this run has just finished it.

**Fix.** None has been tried yet, and the script is expected to fail.
