# A member is refused after its launcher's machine has died

Script: `test/privileged/ensemble/member-barred-after-lost-launcher.sh`, which is expected to fail. A model found it.

**How it shows.** The machine of a member's `kedge run` dies, in an ensemble on `--hosts`. The same command on any other machine is refused with 10 for ever, and `kedge ensemble` calls the member working.

**Cause.** The ensemble's log can tell that a `kedge run` has ended only on that one's own machine.

**Fix.** None has been tried yet. This one is proposed. Take it for ended if no agent serves its store, as a job outside an ensemble does.
