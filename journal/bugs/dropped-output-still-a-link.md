# dropped-output-still-a-link

Script: `test/privileged/outputs/dropped-output-still-a-link.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** In a stall of the file system, `drop` succeeds without the rename. The model archives a link that then leads nowhere. Status 0.

**Cause,** by the finder's reading. withdraw_output in output.c gives OK after `max_stall`.

**Fix.** None has been tried yet, and the script is expected to fail.
