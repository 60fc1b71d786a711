# A watched program's repeated start-ups counted as work

Script: `test/privileged/store/runtime-lost-too-low.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A watched program with 6 s of start-up crashes twice. That costs 16.8 s, and the figure is 4.4 s.

**Cause,** by the finder's reading. control/coordinator/timekeeper books a launch's start-up as work.

**Fix.** What a launch's first checkpoint takes beyond the usual time for its steps is booked as a relaunch, or as a change of allocation. The first try needed that pace to be known beforehand, and gave 10.3 s for a cost of 16.7 s, since the first launch had saved only once. The time is now held until the pace is known.

**Test.** The script, which fails on 0.5.0.

**Cost.** A step that is slow for another reason, straight after a restore, counts as start-up.

**Elsewhere.** A program that calls Kedge restores after its start-up, so only its set-up after the restore still counts as work.
