# A probe pinned a buffer until the kernel killed the rank

Script: `test/privileged/stalls/probe-gets-rank-killed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** Under a memory limit, a model probes, sets itself up in work space that fits the limit, and then restores. The first run goes well. At every relaunch the kernel kills for memory, so the job never resumes. By the code, `kedge_saved_size` does the same.

**Cause.** The probe's prefetch or window pins the shard's buffer until the restore (internal/node/runs/prefetch.go:110, tier/window.go:36). `YieldMemory` ends only checkpoints (runs/limits.go:98).

**Fix.** A shortage now ends all that no rank is waiting for, in `YieldMemory`. [The rule](../memory-that-nobody-waits-for.md) has the details.

**Test.** The script, which failed before the fix.

**Cost.** A shard that was given up is read again, and the restore then waits for it. That is reasoned, not measured.
