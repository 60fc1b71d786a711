# An export left out the lost end of a round

Script: `test/e2e/export/export-omits-lost-round.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** A VeloC job's newest checkpoint was from the middle of a round, and the round's end before it was logged as lost. `kedge export` and `kedge archive` gave 0, and the result could not be restarted from.

**Cause.** The search for the round's end skipped lost checkpoints, and took a missing manifest for one with no names.

**Fix.** A lost end fails the command with 7, as it did before the loss was logged. One whose manifest is gone does so too, unless an older checkpoint shows that the names were already apart for good.
