# A cut between two racks that do not sound each other stopped the job

Script: `test/privileged/stalls/unsounded-racks-lose-each-other.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Of ten racks of two, one loses only the leader's rack. Nothing is called sick, the lead stays, and a job with no spares stands still while the cut lasts.

**Cause.** Only soundings were evidence of a cut, and small racks do not sound every other.

**Fix.** A node that has no session for 8 s or so, while another domain gets all of its soundings, counts as cut off from the leader's domain. That moves the lead, at most twice. To blame the leader's domain was weighed, but one node behind its own firewall would then make each rack sick in turn.
