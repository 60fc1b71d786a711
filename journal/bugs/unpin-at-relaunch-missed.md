# A pin that was released just after a relaunch was reported as missed

Script: `unpin-at-relaunch-missed.sh`. A model that tested the operator's tools saw it once, and the script repeats it. It was never released.

**How it showed.** A job crashed just after a pin was saved. The user released the pin within 5 s of the relaunch, and the job finished with 11.

**Cause.** `kedge run` listed [the notes of pins](pin-reaches-no-agent.md) at the launch, and reported them 5 s later, although `kedge unpin` had deleted one since.

**Fix.** It reports only the notes that are still there.

**Test.** The script.

**Cost.** None.

**Not covered.** An unpin in the milliseconds between that look and the report. The false report then needs `kedge unpin --missed`.
