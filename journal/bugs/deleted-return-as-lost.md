# Deleted checkpoints came back as lost behind a waiting pin

Script: `test/privileged/store/deleted-return-as-lost.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** An allocation in one domain includes a node from an earlier one. Checkpoints that retention deleted long before are listed as lost, and `kedge verify` exits with 7 on a sound job. It also came by chance in a chain of hand-overs.

**Cause,** by the finder's reading. control/catalog/checkpoints.go:193 raises `Outdated` only if no older checkpoint waits for the store, so a waiting pin leaves deletions unrecorded.

**Fix.** A pin that waits for the store no longer holds `outdated` back, since `Relic` never hides a pin.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** A checkpoint that waits because the rule names it still holds `outdated` back, until the first deletion after its drain.
