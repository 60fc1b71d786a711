# A Python restore through a setter needed two more copies of the array

Script: `python-setter-restore-memory`. A model that tested the clients found it. Rank 2: plain use, a job that saves and cannot resume. 0.3.0 resumes, so it was a regression.

**How it showed.** A field's interior, `lambda: u[1:-1, 1:-1]`, is protected with a setter, as both manuals say for a slice with gaps. With a field of 190 MiB, a first run peaked at 796 MiB in both releases.
A restart peaked at 796 MiB with 0.3.0, and at 1,177 MiB since. Under a memory limit that left the 256 MiB that the changelog asked for, the job saved, and every restart ended with `MemoryError`.

**Cause.** `Source.hand_back` and `is_undone` compared whole copies made by `tobytes`, two or three at once.
Besides, the manual named only 256 MiB. It left out the setter's own copy, and that `deliver` allows the other functions' arrays 256 MiB plus twice the setters' sizes.

**Fix.** They compare SHA-256 digests that are made piece by piece. A restore also lets go of the buffer in which a slice with gaps is gathered, which makes room for the setter's copy.
The allowance decides which restores are refused, so it is unchanged, and the manual now gives it in full.

**The same mistake elsewhere.**
- Arrays that had to move, as `lambda: levels[now]` does, were all copied whole at once, with no limit and even with no setter. They now move together in pieces. They are still copied whole if two places overlap and begin at different addresses.
- The check that NumPy holds a value exactly asked an object for its array twice. That was another whole copy at each checkpoint if `__array__` makes one, as for an array on a device.
- The look for a step that was set late held three results of a function that returns copies. It now holds two.

**Tests.** The script, and `client/python/tests/test_memory.py`, whose seven cases that count memory failed before the fix.
15,000 random programs with levels, overlapping windows and eight kinds of setter gave the same arrays, the same setter calls and the same 710 refusals before and after.

These are the peaks of a restart's resident memory in MiB, for a field of 374 MiB. They include the agent's buffers that the rank maps.

| The function returns | 0.3.0 | Before the fix | After |
|---|---|---|---|
| A slice with gaps | 1,870 | 2,616 | 1,870 |
| A copy | 2,243 | 2,618 | 2,245 |
| A contiguous array that the setter fills | 1,496 | 2,244 | 1,870 |
| A contiguous array that the setter replaces | 1,122 | 2,244 | 1,871 |

**Cost.** The first checkpoint after a restore gathers a slice with gaps into new pages. These restores took 2.1 to 3.4 s on a busy machine, against 3.1 to 5.5 s before the fix and 0.1 to 0.5 s with 0.3.0.

**What stays open.** Script: `python-setter-second-copy`, found while fixing this. A contiguous array still needs one more copy than in 0.3.0, and the other functions' arrays are still copied aside.
A setter may change or keep its argument, and may have to be called again once a level has moved, so the restore keeps the saved value apart. No fix was built.
A large value could be handed over itself, and copied only afterwards if the setter has kept it. But a restore would then have to be refused if such a setter changes its argument and is needed again, and those programs are restored today.

**Closed.** Python now passes its state [by value](../python-by-value.md), so there is no search for names, and no setter. The open script is ported to `save` and `load`, and passes.
