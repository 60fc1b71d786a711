# small-rack-keeps-lead-behind-wall

Script: `test/privileged/stalls/small-rack-keeps-lead-behind-wall.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With racks of 4, 2 and 2, connections fail between the first and the spares, which lead. The job stands still while that lasts, though its own nodes reach each other.

**Cause,** by the finder's reading. Only soundings are evidence of a cut (control/coordinator/triage/triage.go:124).

**Fix.** None has been tried yet, and the script is expected to fail.
