# two-communicators

Script: `libraries/two-communicators`. A model that tested the clients and connectors found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss. Rank: 1 (plain use, no fault).
- Promise: B10, P2, P3a.
- For users: when two parts of one launch each open Kedge on their own communicator, on different nodes, ranks are told that a checkpoint is durable which has none of their data.
- How it showed: `kedge run -- mpirun -n 4`, ocean and ice with two ranks each and different job names. Nothing refuses the second open (on one node it is refused). With the ice a few ms late, kedge_wait(DURABLE) returned 1000000001 to all four, and the store had only the ocean's arrays. In one run the ocean's data was recorded as job "ice". Other calls are skipped or get "run ID was used by an earlier launch", by timing. One relaunch also hung in the restore for over 10 minutes. The script races, and hit within 5 of its 100 steps each time. Ensemble members, or VELOC_Init(MPI_COMM_SELF) with a rank on each node, should meet the same (not tried).
- Cause: kedge_new_run (client/c/settings.c:47) gives both the launch's KEDGE_RUN. Job and rank clashes are checked only within a node (internal/node/runs/run.go:87). The leader joins nodes by run ID alone (internal/control/coordinator/runs.go:100), and commits once a count of ranks is ready (attempts.go:227). A node then takes the outcome by its seq, without asking whether its own bundle is in the commit (run.go:180). reusesID (runs.go:136) checks that only for a node with no run number. Restores count ranks too (restore.go:88).
- Fix: the leader refuses a run whose live nodes report different jobs or overlapping ranks, at the first probe. Tell a node "saved" only if the commit has its bundle.
