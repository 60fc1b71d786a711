# Another experiment's file passed for a watched job's output

Scripts: watched-output-middle and own-sum-holds-output-open. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** A file with the same first and last 16 KiB had taken the output's name. The restore cut it, and the job appended to it.

**Cause.** [The running sum](output-middle.md) was added to the library's marks, but not to a watcher's.

**Fix.** A watcher extends the same sum at each set, and a restore checks it.

At first the watcher took its own long reading for the program's open file, and refused sets that ended meanwhile. A model that tested the fix found that.
The watcher now opens and closes the file once more before it reads, which ends that state as any reader's close does.

**Test.** The scripts.

**Cost.** A node reads its outputs back once in each launch, at most 1 GiB for each set, and a restore reads what the sum covers. What it has not reached yet is not checked.
Marks in records gain `summed` and `chain`.

Removed with the inference that [the one rule](../one-rule-for-watched-sets.md) replaced: `own-sum-holds-output-open`.
