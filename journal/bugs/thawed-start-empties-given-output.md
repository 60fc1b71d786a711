# thawed-start-empties-given-output

Script: `test/privileged/outputs/thawed-start-empties-given-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A node freezes as the job starts, and the job finishes on a spare with 0. The rank thaws, and empties the finished output. No copy is left.

**Cause,** by the finder's reading. takeover.c:291.

**Fix.** None has been tried yet, and the script is expected to fail.
