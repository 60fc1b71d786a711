# An earlier campaign's pin hid a pin that was skipped

A model that tested the core saw this by reading, and a unit test repeated it. It has no script.

**How it showed.** A job started over with `KEDGE_REPLACE`, and its pin of a step was skipped. The first campaign had pinned that step too, so no pin was listed as missed.

**Cause.** Any pin of the same step made a missed one good.

**Fix.** A missed pin names the pins of its step that stand at the time, and that its run neither took nor restored. Those do not count. A later pin of the step does, as before.

**Test.** `TestOnlyAPinOfTheSameStateMakesAMissedOneGood`.

**Cost.** One new field. A pin of which no agent heard has no run, so any pin of its step still answers for it.
