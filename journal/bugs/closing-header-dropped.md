# closing-header-dropped

Script: `test/privileged/outputs/closing-header-dropped.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A model updates its header after its last checkpoint, against the manual's rule. With no fault and status 0, a large output keeps the old header and the model's file is deleted. A small one also lacks its last frames.

**Cause,** by the finder's reading. feed.c:80 compares only 64 KiB, and gives OK if that differs.

**Fix.** None has been tried yet, and the script is expected to fail.
