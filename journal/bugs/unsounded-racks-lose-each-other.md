# unsounded-racks-lose-each-other

Script: `test/privileged/stalls/unsounded-racks-lose-each-other.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Of ten racks of two, one loses only the leader's rack. Nothing is called sick, the lead stays, and a job with no spares stands still while the cut lasts.

**Cause,** by the finder's reading. Small racks do not sound every other rack (control/placement/mesh.go:14). By the code, a rack of two spares sounds at most 16 racks, and it usually has the lead.

**Fix.** None has been tried yet, and the script is expected to fail.
