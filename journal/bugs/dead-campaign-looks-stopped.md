# A campaign that could not start again looked like an ordinary stop

Script: `test/e2e/launch/dead-campaign-looks-stopped.sh`. A model found it in 0.6.0, on the real programs.

**How it showed.** After `chmod -R g+rX` on the job's directory, the next allocation's agents refuse the credentials, and `kedge run` exits. The status went on telling of the last stop, so no alert ever fired.

**Cause.** `kedge run` wrote its notice only once it had launched or waited. The same silence followed a missing program, a bad flag for the agents, a kill during the start, a requeue that Slurm refused, and an allocation that saved nothing and so was not requeued.

**Fix.** `kedge run` says that it is starting before it does anything else, repeats that every 5 s, and replaces it with the reason if it fails. Each of those ends is now critical. See [what the status knows](../what-the-status-knows.md).

The status, with or without agents, and the running `kedge run` also make the agents' own check of the credentials, and warn.

**A surprise.** The first script saw the warning in the status, and never in the job's log. The leader writes the credentials anew 5 s after it begins and then hourly, against purges, and that also puts their mode back. So only a `chmod` in a job's last hour, or while it is queued, bars the next start. That is why the check between allocations matters most.

**What is left.** A start that cannot write to the store, or a job script that fails before `kedge run`, leaves no trace. To the store, that is a job in the queue.
