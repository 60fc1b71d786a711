# With no agents, a pin that the store lacks was not mentioned

Script: `test/privileged/store/list-hides-undrained-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (an allocation is killed).

**How it showed.** With no agents, `list`, `status` and `verify` do not mention a pin that the log names and the store lacks. `verify` gives 0, and with agents 7.

**Cause,** by the finder's reading. ops/stored/stored.go:57 ignores `Pins` and `MissedPins`.

**Fix.** With no leader, a pin that the log names and does not list is shown as lost, as a leader shows it. Missed pins are named too.

**Test.** The script, which fails on 0.5.0.

**Cost.** With no agents, `kedge verify` gives 8 until agents on the right nodes have drained the pin.

**Elsewhere.** With `--store-only` the pin gets only a remark, since the job may be draining it.
