# node-cut-from-leaders-rack

Script: `test/privileged/stalls/node-cut-from-leaders-rack.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One node loses only the leader's rack. It "loses packets", the lead stays, and a job with no spares stands still. The manual says that it keeps running there. If its whole rack loses that path, it does.

**Cause,** by the finder's reading. Only domains can be cut or parted (control/fitness/survey.go:102, 242).

**Fix.** None has been tried yet, and the script is expected to fail.
