# pbs-miscounts-ranks

Script: `test/privileged/launch/pbs-miscounts-ranks.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A node file with one host on four lines gives 1 rank. Chunks of 1, 3 and 3 give 6. Both end with 0.

**Cause,** by the finder's reading. inpbs.go:33 and :36.

**Fix.** None has been tried yet, and the script is expected to fail.
