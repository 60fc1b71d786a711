# pins-block-taking-back

Script: `test/privileged/stalls/pins-block-taking-back.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The new allocation dies before it has resumed, while a script runs `kedge pin` every 10 s. The commands say "no agents are running", though the old ones are. The old allocation does not take the job back while they go on (70 s, against about 10 s without them).

**Cause,** by the finder's reading. A command claims an epoch once the lease lapses, even if the log names donors (internal/control/epoch/visit.go, `awaitLapse`). After a vacant claim the donors wait for the lease plus `--restore-wait` (role.go:68), and each command restarts that wait.

**Fix.** None has been tried yet, and the script is expected to fail.
