# An unchanged file may be settings, or an earlier run's state

Scripts: leftover-slot-state-with-label-wins, numbered-settings-taken-for-state and fixed-pointer-has-a-label-by-chance. A model that tested the fixes to `--watch` found them. All are **open**.

**How it showed.** Each job ended with 0 and a wrong result.

- A trial's `ckptC/state_C.nc` was saved with each set, and the program resumed from it after a crash. 0.3.0 moved it aside, and was right.
- The settings `fort.10` were moved aside, since the job writes `fort.20`. 0.3.0 is wrong too.
- A pointer that is never written names `ice_v2.nc`, and was moved aside once there was a set `restart.2`. 0.3.0 is wrong too.

**Cause.** A file that matches a pattern, and that no launch has written, has to stay if it is settings, and has to go if it is leftover state. Kedge sees only its name and, for a pointer, its text.

**What was tried.** [Keeping all such files](other-slot-loses-unchanged.md) passes the second and third scripts, and fails every leftover. Leaving out those that look like state, as now, mends
the plain leftovers and fails these three. A trial's `state_C.nc` and a slot's `mesh_C.nc` make the same calls, so no rule on names can pass them all.
Undoing both fixes would mend the first script, but would lose every slot's settings and every fixed pointer under the manual's own patterns, which takes no leftover.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`fixed-pointer-has-a-label-by-chance`): a pattern for a pointer is refused, and the job's script writes it from the restored label.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`leftover-slot-state-with-label-wins`): `{slot}` is refused. With steps, a trial's set is the user's input: the first launch takes it and says so, and no crash changes that.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`numbered-settings-taken-for-state`): `{slot}` is refused, and with steps in the names, files go together by their label.

**Since then,** a job must [declare its start](../declaring-a-watched-start.md). With `--start-from none` it is refused while the trial's set is there, which the script now expects.
