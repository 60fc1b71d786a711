# A chain could have only one successor, and cancelled it if it was late

Scripts: `late-successor-cancelled.sh` and `successors-start-together.sh`, in `test/privileged/slurm`. A model found it by reading sites' guides.

**How it showed.** At a site with long waits, every successor was cancelled, and the job queued again from the back. A second copy of the script that started early failed with status 10.

**Fix.** See [the design](../several-successors.md).

**Cost.** The successor of a job that was killed outright now resumes it, where it used to leave. `chain-leaves-no-orphan.sh` asked for that, and for the cancel of a late one, so it now asks for the new rules.

**A slip in the first version,** found by reading. If the controller did not answer at a SIGTERM, the holder took that for a cancel, even after a requeue. It now asks again, and records nothing without an answer. The script is `requeue-taken-for-cancel.sh`.

**Another,** which a model found by testing it. The chain's end was dated when the model had exited, so a job that the user submitted straight after `kedge halt` was dismissed. It is now dated by the halt or the cancel itself, and a newer job stays even if it has started meanwhile. The script is `job-submitted-after-halt-dismissed.sh`.

With the new rules, no script showed that a successor stays off if the job was cancelled and could record nothing. `cancelled-job-is-killed-first.sh` does.
