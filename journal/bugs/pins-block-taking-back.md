# Repeated commands kept the old allocation from taking the job back

Script: `test/privileged/stalls/pins-block-taking-back.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** The new allocation dies before it has resumed, while a script runs `kedge pin` every 10 s. The commands say "no agents are running", though the old ones are. The old allocation does not take the job back while they go on (70 s, against about 10 s without them).

**Cause.** Each command claimed an epoch, which restarted the donors' wait.

**Fix.** A command's claim no longer does. To have commands wait behind the donors was weighed, but each would then take 46 s for as long as the log names donors that have ended.
