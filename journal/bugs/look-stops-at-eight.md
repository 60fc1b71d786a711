# look-stops-at-eight

Script: `test/privileged/store/look-stops-at-eight.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (the same, with over eight nodes).

**How it showed.** With agents, `recover` and `drain --wait` call a pin durable whose ninth file is cut, and the nodes that could mend it are let go.

**Cause,** by the finder's reading. control/storejob/storejob.go:159: `endsPerLook` is 8.

**Fix.** None has been tried yet, and the script is expected to fail.
