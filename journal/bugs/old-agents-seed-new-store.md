# An old leader wrote its key into a new store

Script: `test/privileged/store/old-agents-seed-new-store.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, if old agents still run.

**How it showed.** A store is moved away or deleted, and `kedge init` makes a new one there. Within 5 s the old leader writes its private key into it (in a bucket, its certificate). The new job later lists the old job's checkpoint as its own, durable and pinned. If it starts on the old nodes, its first restore fails and offers a rollback to the old job's state. No restore gave the old job's bytes unasked.

**Cause,** by the finder's reading. store/creds/keep.go:40 and :47 write with no `ledger.Check`. The new store's identity is its first certificate (creds/identity.go), so it gets the old one's, and every guard by identity passes.

**Fix.** `kedge init` makes the identity, in entry 0. The leader checks the log before it writes the credentials.

**Test.** The script, which fails on 0.5.0. So does `old-launcher-leaves-new-store-alone`, for the same mistake in the notice of `kedge run`.

**Cost.** A leader whose whole log is gone no longer puts the credentials back.

**Elsewhere.** See [A store's identity](../store-identity.md).
