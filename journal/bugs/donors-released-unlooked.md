# donors-released-unlooked

Script: `test/privileged/copies/donors-released-unlooked.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A pin's file is purged shortly before a hand-over. Both old nodes have it, and are released. The pin is lost.

**Cause,** by the finder's reading. control/coordinator/handover/donors.go:89 trusts `Secure`, without the look that collect.go:103 asks for.

**Fix.** None has been tried yet, and the script is expected to fail.
