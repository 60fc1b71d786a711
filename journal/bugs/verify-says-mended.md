# `kedge verify` said "mended" of a copy that was still damaged

**Found by** a model that tested the core under load and faults (`verify-says-mended`), and by one that tested the operator's
tools (`verify-mended-node-died`).

**How it showed.** A node died or restarted while its damaged copy was being mended. The command exited with 0.

**Cause.** A finding counted as mended once the leader knew of no damage there, and the leader forgets a node's damage when the
node goes down.

**Fix.** A node's copy is mended only when a task has replaced it, or when retention has given the copy up.

**Tests.** Both scripts.

**Cost.** None.
