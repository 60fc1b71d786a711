# script-holds-output

Script: `test/privileged/outputs/script-holds-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A script's last line goes into `NAME.kedge-old`, with no word.

**Cause,** by the finder's reading. takeover.c:81 checks only at the first start.

**Fix.** None has been tried yet, and the script is expected to fail.
