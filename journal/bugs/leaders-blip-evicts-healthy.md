# leaders-blip-evicts-healthy

Script: `test/privileged/stalls/leaders-blip-evicts-healthy.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** The leader's rack of spares loses its uplink once, for 1.5 s. The job is ended for having "lost" its healthy nodes, and ranks move into the rack that flapped.

**Cause,** by the finder's reading. The leader's patience ends just before the voters', so it commits that all others are down. The launcher believes that after 300 ms (launch/supervisor/layout.go:60). Triage has the needed guard (control/coordinator/triage/triage.go:182), and the launcher does not.

**Fix.** None has been tried yet, and the script is expected to fail.
