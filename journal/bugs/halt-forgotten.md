# `kedge halt` was forgotten in a new epoch

**Found by** a model that tested the record of a job's history.

**How it showed.** Most voters restarted after a halt. The run outlived that, and was advised to go on.

**Cause.** The order to stop was in the epoch's memory only.

**Fix.** It is part of the lineage that the nodes keep for the run, and any one node's word is enough.

**Tests.** The script.

**Cost.** None.
