# A second signal ended the only copies during a hand-over

Script: `test/privileged/copies/second-signal-ends-donors.sh`. A model found it in release 0.7.0.

**How it showed.** A diskless job got a second signal while its keepers gathered. It ended its agents, and with them the last checkpoint and a pin.

**Cause.** A donor left at the second signal, whatever the other allocation had.

**Fix.** The wait for the release stands for the last drain, which only a third signal gives up. The special case is gone.

**Cost.** It takes one more signal to abandon a hand-over.
