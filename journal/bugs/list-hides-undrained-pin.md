# list-hides-undrained-pin

Script: `test/privileged/store/list-hides-undrained-pin.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (an allocation is killed).

**How it showed.** With no agents, `list`, `status` and `verify` do not mention a pin that the log names and the store lacks. `verify` gives 0, and with agents 7.

**Cause,** by the finder's reading. ops/stored/stored.go:57 ignores `Pins` and `MissedPins`.

**Fix.** None has been tried yet, and the script is expected to fail.
