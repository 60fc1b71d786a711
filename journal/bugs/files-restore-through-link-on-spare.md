# `kedge files restore` failed through a link whose target was missing

Script: `test/privileged/files/files-restore-through-link-on-spare.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** DIR is a link to the node's disk. Saves work, but on a new node every restore fails with "not a directory".

**Cause,** by the finder's reading. `locate` does not follow a link that leads nowhere yet (internal/ops/archive/guard.go:35).

**Fix.** `vfs.Real` follows a link even if its target does not exist yet.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** See [one way to resolve a path](../paths.md).
