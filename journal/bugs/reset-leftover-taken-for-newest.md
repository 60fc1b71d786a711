# reset-leftover-taken-for-newest

Script: `test/privileged/store/reset-leftover-taken-for-newest.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A trial is reset, and its files outlast the agents. An earlier campaign's backup is copied in. After `recover`, the job resumes from the trial.

**Cause,** by the finder's reading. control/coordinator/commands/commands.go:271 answers before the sweep, and control/epoch/salvage.go:98 undoes the reset up to the newest manifest.

**Fix.** None has been tried yet, and the script is expected to fail.
