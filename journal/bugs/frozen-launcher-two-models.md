# frozen-launcher-two-models

Script: `test/privileged/launch/frozen-launcher-two-models.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (two faults).

**How it showed.** Two watched models run in one directory. The output has the steps 1 2 3 16 4 17, and the new run ends with 70.

**Cause,** by the finder's reading. internal/launch/supervisor/lobby.go:169: agents that are gone are taken for an allocation that has ended.

**Fix.** None has been tried yet, and the script is expected to fail.
