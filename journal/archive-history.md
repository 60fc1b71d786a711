# What an archive knows of its job

## The problem

Testers found six ways in which an archive of release 0.7.0 gave work that its job had left, with status 0. The archive, the legs, `--step` and `kedge recover` each had their own test of whether the job descends from a checkpoint, and the four disagreed about resets, undone rollbacks and `KEDGE_REPLACE`. The archive also kept only marks, from which a job that was started on it could not work out the same answers.

## The design

`pb.Descent` is the one test. A reset comes first, then the gaps, then the replacements. An archive's log gets its source's gaps at every claim. A reset becomes a gap from 0, and a checkpoint that was left in any other way gets a gap of its own, so that the gaps alone account for every mark.

## Replacements

| Option | Why it was or was not taken |
|---|---|
| The leader leaves a gap | Every list would show it for free. But a gap also changes what the rule keeps and drains, and holds a save back until the log has it. Its lower end is unknown once the checkpoints there are deleted, so it would take finished legs with it. |
| Look for a step that falls among the listed checkpoints | It needs no new format, and is kept for stores of release 0.7.0. It fails once the new experiment's early checkpoints are deleted. |
| Each record inherits a list of replacements | Taken. It outlasts deletions and the log, and a rollback gets the right list with the record that it copies. |

A replacement counts only if the step falls. Otherwise an import at the same step, as for a new version of a model, would disown a whole campaign. If the run had restored nothing, it leaves every earlier checkpoint, since Kedge cannot tell a new experiment from an edited old step, and a refusal that names the ID is the safe answer. Legs go by the step alone, as they did.

The job's own list does not mark replaced checkpoints, and its rule treats them as before. Only naming one by its step is refused.

## Where the gaps outlast the log

Putting them in each manifest was the first idea. It misses a rollback after which nothing new is copied, and rewriting a manifest would let two commands leave its two copies different. So they are in one small file, which each claim writes first. A command that loses the claim writes it again.

## A wrong guess

Storing the number of the source's entry, so that an older view is refused, fails when the source is put back from a backup. Reading the source after the archive's entry gives the order with nothing stored.

A checkpoint that was left with no gap first got one that held only its own ID. The random histories showed on two of six new seeds that recovery lost those marks: such a gap is void when the job's next gap begins at that very checkpoint. The neighbouring gaps are now widened. One cost remains: a leg that ended with a replaced checkpoint does not count in a store that is made from the archive, so the next leg may need `--first-leg` there.
