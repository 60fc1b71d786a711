# A firewall for connections left the lead with the spares

Script: `test/privileged/stalls/small-rack-keeps-lead-behind-wall.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** With racks of 4, 2 and 2, connections fail between the first and the spares, which lead. The job stands still while that lasts, though its own nodes reach each other.

**Cause.** Datagrams passed, so the soundings showed no cut.

**Fix.** It is that of [unsounded-racks-lose-each-other](unsounded-racks-lose-each-other.md).

**Cost.** The lead may go back to the spares once the nodes are well again, and the job then stalls once more. Each rest is twice as long as the last.
