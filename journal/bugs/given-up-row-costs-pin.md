# A pin's wait vouched for copies in one row

Script: `test/e2e/pins/given-up-row-costs-pin.sh`. A model found it in release 0.7.0.

**How it showed.** The disks of a job's small row were full, so the large row was given up. A pinned call and its wait gave `KEDGE_OK`, and the loss of that row took the pin.

**Cause.** Giving a row up applied to pins as to any call, and only an event and the status told.

**Fix.** The record says that it was pinned while a row was given up, and the agents then make a wait for it one for its drain. Since it is in the record, a new leader or epoch knows it too. Two other ways were weighed. Saving the pin through the store, as a job in one domain does, would hold up every later call for a whole drain. Returning `KEDGE_UNRECORDED` would change nothing for a program that goes on after that, as the manual tells it to.

**Cost.** Such a wait takes a drain, and also in a job that can never outlive its large row. It does not end sooner if repair brings the pin to a second row.
