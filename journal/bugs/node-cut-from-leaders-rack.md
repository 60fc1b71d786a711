# One node that lost the leader's rack stopped the job

Script: `test/privileged/stalls/node-cut-from-leaders-rack.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One node loses only the leader's rack. It "loses packets", the lead stays, and a job with no spares stands still. The manual says that it keeps running there. If its whole rack loses that path, it does.

**Cause.** Only a whole domain could be cut off.

**Fix.** It is that of [unsounded-racks-lose-each-other](unsounded-racks-lose-each-other.md).
