# Going back in one VeloC name went too far, or found nothing

Scripts: `veloc-rejection-undoes-other-name.sh` and `veloc-two-names-cannot-restart.sh`.
A model that tested the connectors found both.

**How it showed.** Rejecting ocean 50 also undid the durable ice 40. And after a crash between the two names, ocean 40 was said
not to be kept, though ice 40 carried it.

**Cause.** A version was looked for only under its own label, which is the oldest checkpoint to hold it. Two checkpoints with
equal steps were also taken for the same one.

**Fix.** A label lists what the checkpoint carries, as in `ice (with ocean 40)`, and the newest that has the version is chosen
before any rollback. A checkpoint is behind the durable one unless both step and label match.

**Tests.** The scripts.

**Cost.** Labels in `kedge list` are longer. Checkpoints from release 0.3.0, and names beyond about 800 bytes of label, are found
only under their own name.
