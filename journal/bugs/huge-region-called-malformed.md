# huge-region-called-malformed

Script: `test/privileged/bindings/huge-region-called-malformed.sh`. A model listed it as a lead, and another showed it on the real programs.

**How it showed.** A region of 17 TiB was refused as a malformed request from another version of Kedge.

**Cause.** Only the agent knew the limit, among its checks of a table.

**Fix.** The rank checks it before it makes the table, and names it. It costs nothing.
