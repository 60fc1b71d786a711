# `kedge keep` deleted checkpoints without `--yes`

**Found by** a model that tested the control plane.

**How it showed.** With `--keep 4` and a slow store, `kedge keep 2` succeeded, and two durable checkpoints then went.

**Cause.** The preview took the last durable checkpoints for the last saved ones, which `--keep` protects. The leader's own
retention knew of newer ones on the nodes.

**Fix.** The preview no longer relies on `--keep`: whatever the old rule names and the new one does not needs a yes. Using the
leader's retention for the preview would not have covered the command on the store alone, where nobody knows what the nodes hold.

**Tests.** The script.

**Cost.** The command asks for `--yes` in some cases in which the deletion would only come with the next save.
