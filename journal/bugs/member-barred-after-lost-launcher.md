# A member is refused after its launcher's machine has died

Script: `test/privileged/ensemble/member-barred-after-lost-launcher.sh`. A model found it.

**How it showed.** The machine of a member's `kedge run` dies, in an ensemble on `--hosts`. The same command on any other machine is refused with 10 for ever, and `kedge ensemble` calls the member working.

**Cause.** The ensemble's log can tell that a `kedge run` has ended only on that one's own machine.

**Fix.** A member takes its own seat over once the store shows that the last `kedge run` has lost the job: no voter listens, and the lease stands still. That takes 5 s if the voters' hosts refuse connections, and 30 s if they are silent. If that `kedge run` had yet to start its agents, it gets two minutes to do so. One unanswered question is not enough, since a newcomer that took the seat of a living member would free its nodes as it left.

**Cost.** That wait. `kedge ensemble` still calls the member working until it is started again.
