# A job that hung as it stopped was waited for, with no cause named

Test: `TestAJobThatHangsAsItStopsIsNotWaitedFor`. A model saw it once in 40 runs of a script whose ranks did not agree on the step at which to stop.

**How it showed.** A hand-over, a relaunch or a halt waited out `--stop-wait`, whatever `--hang-after` said, and the log gave no reason.

**Cause.** The rules for a hang applied only until a stop began.

**Fix.** They now apply during a stop too, while ranks are connected and none has died. The log says how many ranks have left. With the defaults a hang takes 10 minutes to tell from a long step, as does `--stop-wait`, so the wait is shorter only with `--hang-after`, a longer `--stop-wait`, or a process that a signal has stopped.
