# late-block-runs-fresh

Script: `test/privileged/bindings/late-block-runs-fresh.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A tile that is protected after a restore on fewer ranks starts from 0, and is saved beside a tile of step 2. No call fails.

**Cause,** by the finder's reading. client/c/calls/checkpoint.c:63 only asks for a pin.

**Fix.** None has been tried yet, and the script is expected to fail.
