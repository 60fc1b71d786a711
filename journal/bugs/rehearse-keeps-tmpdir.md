# The killed node kept its temporary directory

Script: rehearse-keeps-tmpdir. A model that tested the launcher found it.

**How it showed.** A model built a table in `$TMPDIR` only at a cold start. A spare would lack it, but the verdict was EXACT.

**Cause.** Both legs had the same `TMPDIR`, and only Kedge's own disk was wiped.

**Fix.** The killed node's `TMPDIR` is emptied between the legs, also with `--unconfined`. It keeps its path, as on a real spare. In Slurm each run has its own, since other nodes keep theirs.

**Test.** The script, which fails on 0.3.0. **Cost.** One more short step in Slurm.

**What remains.** What a job leaves in `/dev/shm` survives, since other programs share that directory.
