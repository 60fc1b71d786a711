# A model outlived its agents under a frozen `kedge run`

Script: `test/privileged/launch/frozen-launcher-two-models.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (two faults).

**How it showed.** Two watched models run in one directory. The output has the steps 1 2 3 16 4 17, and the new run ends with 70.

**Cause,** by the finder's reading. internal/launch/supervisor/lobby.go:169: agents that are gone are taken for an allocation that has ended.

**Fix.** A rank's tether ends it 5 s after its agent has ended. Another allocation waits 10 s. It need not know whether `kedge run` lives, since one that does would end the launch too.

**Cost.** Each tether reads one file in `/proc` a second.

**Elsewhere.** Ranks that mpirun or a script starts have no tether, and went on in the same way (`test/privileged/launch/frozen-launcher-two-scripts.sh`). Their node's watcher now ends them. Ranks that call Kedge are shut out by the library. In Slurm an heir waits for the old job's end.
