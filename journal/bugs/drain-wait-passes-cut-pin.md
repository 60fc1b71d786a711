# `kedge drain --wait` succeeded without a pin that a crash had cut short

Script: `drain-wait-passes-cut-pin`. A model's [record of jobs under faults](../independent-check.md#a-record-of-every-interface) showed it.

**How it showed.** A pinned call succeeded, and the job crashed before the save. Once the next run had saved, `kedge drain --wait` named the pin, but exited with 0.

**Cause.** The command took a later save as proof that a call had told the job of the miss. No call tells of a pin that is still [owed](../owed-pins.md) when its run ends, as in `pin-dies-with-its-node`.

**Fix.** Such a pin fails the command, and `kedge clean` too, until its step is pinned or it is given up.

**The rest of its kind.** That first fix still only named a pin that the leader had skipped, with status 0, if the job had saved since. But a run may crash before it hears of the skip, and promise 13 has no such exception.
Now every missed pin fails both commands. `drain-wait-passes-skipped-pin` shows it, and fails on 0.4.0. No recipe in the manual needs the exception, and `kedge run` never had it.
