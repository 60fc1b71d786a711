# abandoned-output-keeps-rows

Script: `test/privileged/outputs/abandoned-output-keeps-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A job grows to three ranks, dies before it saves, and ends on two at step 10. The third file keeps steps 11 to 13.

**Cause,** by the finder's reading. orphans.c:64 cuts only what the checkpoint names.

**Fix.** None has been tried yet, and the script is expected to fail.
