# missed-status-skips-first-drain

Script: `test/privileged/launch/missed-status-skips-first-drain.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, in a window of about 3 s.

**How it showed.** The agent pauses as a stopped job ends. `kedge run` abandons the first save and exits with 75, with no word of it. The store is empty. The save had not been confirmed.

**Cause,** by the finder's reading. launch/drain.go:78-80 reads a missed status as "no open attempt", and line 101 then finds nothing to drain.

**Fix.** None has been tried yet, and the script is expected to fail.
