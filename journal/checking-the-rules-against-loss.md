# Checking the rules against loss

The history checker judged what nodes' deaths do to checkpoints. It had nothing to say about a user's mistakes, and every
scenario gave the agents `--memory`, so none ran the default data path.

## What the checker now asks

- **Continuing work.** A run's first commit needs a good restore on every rank and no earlier step, or the word to replace
  on every rank. The converse matters as much: the runner relaunches a run that fails, so a wrong refusal would have looked
  like a slow save. It is now a violation in every scenario.
- **Pins.** Drains are recorded. After one that succeeds, each pin must be listed as durable.
- **Deletion.** The runner lists the bundles that have a manifest before agents meet a mismatched store, and looks for them afterwards.
- **One domain.** `one-rack` awaited a refusal. Requiring only that the job survives the loss of the rack would pass a
  leader that says "saved" a few milliseconds early. So a rank that hears "saved" must hear "durable" before its next call.

Two excuses were added, each as narrow as the history allows. A pin that drains after it was passed over is no floor. Nor is
a checkpoint that predates both a store put back from a backup and a `kedge recover`.

## Planted bugs that were missed at first

| Bug | Why | Change |
|---|---|---|
| A lost checkpoint is never found again | Lost disks excused any verdict of "lost", even while the record said that the checkpoint was whole | The checker |
| The log is trusted | Agents start, but the sweep deletes nothing without a tombstone | Planted in both guards |
| IDs start again after a reset | The leader sees records from its future, and makes way for a new epoch | Planted in both guards |
| A record is not synced | The step for Lustre syncs the file a second time | Planted in both places |
| A bundle is not synced | Half of the edit no longer matched, so the directory was still synced | The edit |

The last is a weakness of the script: it notices an edit that matches nothing, but not one that matches in part.

## A wrong scenario

`late-file` first hid a manifest while an older directory still awaited its sweep. Agents refused that store. It cannot be
told from one whose log is newer than its data, so they were right, and the scenario now waits for the sweep.

## What was found

The simulation, at 2 of 2,000 seeds: a new epoch took in a one-domain drain that lacked only its log entry, and reported it saved
before writing that entry. The scenarios found nothing in the product. Trying commands by hand found more:

- `kedge recover` forgot a pin whose directory was absent at that moment.
- `kedge list` and `verify` called every checkpoint of a backup lost, with no word of `kedge recover`.
- The same `kedge run` typed twice ended both jobs.
- `kedge run` left a missed pin out of its log, and stood still once its own stderr was blocked.
