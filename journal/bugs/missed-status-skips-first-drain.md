# A missed status was taken for no first save

Script: `test/privileged/launch/missed-status-skips-first-drain.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, in a window of about 3 s.

**How it showed.** The agent pauses as a stopped job ends. `kedge run` abandons the first save and exits with 75, with no word of it. The store is empty. The save had not been confirmed.

**Cause,** by the finder's reading. launch/drain.go:78-80 reads a missed status as "no open attempt", and line 101 then finds nothing to drain.

**Fix.** `facts.Tells` says whether a status shows all that the job has. The wait for a first save, the drain and the verdict ask until they get one that does. See [A verdict from evidence](../a-verdict-from-evidence.md).

**Cost.** With no leader, that takes up to `--node-wait`.

**Elsewhere.** The look for damage after `--clean` had the same mistake.
