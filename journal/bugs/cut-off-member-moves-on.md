# A member that is cut off from all of its nodes starts again beside them

Script: `test/privileged/ensemble/cut-off-member-moves-on.sh`. A model found it by reading, and another wrote the script, which failed 3 of 3 times.

**How it showed.** A member's hosts refused its connections at once, and still reached its store. It took them for dead, and started agents on spares, which the old ones kept out of the store.

**Cause.** It watched the store's lease for 3 s, and a calm leader renews that every 5 s.

**Fix.** It watches for 6 s.

**Cost.** A member that has lost most of its nodes, and hears so at once, goes on up to 3 s later.
