# given-output-moved-at-end

Script: `test/privileged/outputs/given-output-moved-at-end.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The script moves `--output` to a directory of results after the model. After one kill the result has steps 11 to 18, and the output 1 to 15. Status 0.

**Cause,** by the finder's reading. feed.c:100.

**Fix.** None has been tried yet, and the script is expected to fail.
