# A VeloC job was refused the history that it had to write again

Scripts: veloc-history-ahead and veloc-first-pair. A model that tested the clients and connectors found both.

**How it showed.** A program wrote `history` more often than `state`. After a crash, every launch was refused its first history version. Another died between two names of its first round, rightly began again, and was refused too.

**Cause.** A name that the run had not restarted from was accepted only at its newest version or later, and only after a restart from some other name.

**Fix.** Each version's marker now holds its label, which says what versions the other names had when it was written. A later version than that is one that the run has to write again, and is accepted.
An earlier one shows a run that has begun again, and is still refused. If it is the same, or the name did not exist then, the two cannot be told apart, so the run goes on and the checkpoint before is pinned.

A run that has asked for a name which the job lacks may write the newest version of the others again. That pins the checkpoint before too, since a program may use one version number throughout.

Comparing with the version that the run restarted from was rejected, since names may count in different ways. A pin after every crash would fill the store.

**Tests.** The scripts, which failed before, and a case of `TestVeloC`.

**Cost.** A marker has 1,000 bytes in place of one, and the pins above.

## What a test of the fix found

A model that tested this fix wrote two scripts, which failed before these changes.

- veloc-mesh-only-replaces: a run read only its mesh, began its state again just after the version that the mesh's marker named, and pushed out the job with no pin. A name with regions is now refused as it was before,
  since regions serve only a restart. A name with only a file pins the checkpoint before if the run gives up more than half of its versions, counted from 0.
  Both rules have since been [replaced](veloc-crash-before-slow-name.md).
- veloc-state-before-history: a state that was saved before the next history took the abandoned history for its own. A marker now says how far its run had come, and not what Kedge carried.

Another model that tested those changes wrote two more, which failed before.

- veloc-invalid-history-bars-job: an attempt to write the history made the run forget how far it had come, even if it failed. Now only a saved version does.
- veloc-history-after-restart-in-run: the run remembered its abandoned history after a restart within the run. Such a restart now forgets what the run has written, as a new launch would.
  It costs one more read of the other names at the next checkpoint.
