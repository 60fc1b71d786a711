# put-back-output-still-refused

Script: `test/privileged/outputs/put-back-output-still-refused.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a move and a rollback, the restore says to put the file back. The user does, and gets the same refusal.

**Cause,** by the finder's reading. spare.c (kdg_prefer_spare) takes any spare that differs; takeover.c:140 never tries the file that is aside.

**Fix.** None has been tried yet, and the script is expected to fail.
