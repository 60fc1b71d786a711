# The next job went on without keepers that stood still

Script: `test/e2e/launch/silent-keepers-are-overrun.sh`. A model found it in release 0.7.0.

**How it showed.** Keepers on plain hosts stood still for 15 s as the next job started. That resumed from an older checkpoint, and turned them away with the last one and a pin.

**Cause.** `kedge run` looked for silent keepers only under Slurm. Plain agents took the lapsed lease, and forgot the keepers with no wait.

**Fix.** The store log says that its allocation is one of keepers, and any agent that follows them [takes them as donors](../who-holds-undrained-work.md). Keepers that were in their last drain still ended as soon as their `kedge run` saw the new leader. They now stay as donors too, which `stopping-keepers-are-overrun.sh` shows.

**Cost.** Outside Slurm, a restore waits `--restore-wait` for keepers that were killed, or that left undrained.
