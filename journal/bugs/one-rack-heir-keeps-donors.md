# A job that moved to one rack kept its old nodes

Script: `test/privileged/copies/one-rack-heir-keeps-donors.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** A job with `--keep 4` moves to nodes of one rack. The old nodes stay held although it has resumed and the store is idle. If a signal then stops the job, the old `kedge run` says that the hand-over failed, and launches the stopped job again.

**Cause.** They stay until each kept checkpoint is durable or in two new domains. One rack gives no second domain, and only the newest checkpoint is drained.

**Fix.** While there are donors and no second domain, an idle store takes whatever the nodes keep. That includes [abandoned checkpoints](one-rack-heir-left-behind.md).

**Cost.** Up to `--keep` more drains after such a move.
