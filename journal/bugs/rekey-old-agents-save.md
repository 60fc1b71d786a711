# `kedge rekey` succeeded beside living agents

Script: `test/privileged/store/rekey-old-agents-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Agents lose the bucket, and `kedge rekey` succeeds although it can reach them. They go on reporting saves beside the new allocation, which is refused without the rekey.

**Cause,** by the finder's reading. `rekey` goes by the lease alone, and control/cluster/replaced.go:69 needs the old key.

**Fix.** It refuses while a voter of the lease is awake, which it shows by giving the store's certificate. The first try refused any that listened, and `s3-two-keys` failed: frozen agents must not hold it up. They stop when they thaw and read the store.

**Test.** The script, which fails on 0.5.0.

**Cost.** A stranger that has taken such a port holds it up until that ends.

**Elsewhere.** `operator.Knock` replaces two other copies of that test, in `kedge export` and the console.
