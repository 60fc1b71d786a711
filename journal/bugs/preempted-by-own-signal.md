# A preemption by the job's own signal went unseen

Script: `test/privileged/launch/preempted-by-own-signal.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Under `preempt_send_user_signal` and `--signal=B:USR1`, a model that does not read the advice runs through the grace time. It is killed with no drain, and under PreemptMode=CANCEL is not requeued.

**Cause,** by the finder's reading. runner.go:153 and :157 read the end again for other causes, but not for a signal to `kedge run`.

**Fix.** The job's end is read again at every signal to `kedge run`.

**Cost.** One `squeue` for each.
