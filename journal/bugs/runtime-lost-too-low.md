# runtime-lost-too-low

Script: `test/privileged/store/runtime-lost-too-low.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A watched program with 6 s of start-up crashes twice. That costs 16.8 s, and the figure is 4.4 s.

**Cause,** by the finder's reading. control/coordinator/timekeeper books a launch's start-up as work.

**Fix.** None has been tried yet, and the script is expected to fail.
