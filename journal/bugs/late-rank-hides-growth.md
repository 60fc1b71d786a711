# A late rank hid that an output had grown during a set

Scripts: `slots-apart-output-twice` and `renamed-apart-output-twice`. A model that tested the clients and `kedge run` found both. 0.3.0 has them too.

**How it showed.** One rank wrote its part after another had logged the next step. The set was saved with that length, and after a crash the output had the step twice.

**Cause.** With names that are used again, the watcher began a set's span anew too late, so that it held only the late rank's file. It did so whenever writes to two slots
interleaved, and only when the first name of the last set was renamed again.

**Fix.** A slot's next span begins when a rank that has a part in it comes back from another slot. Fixed names are paired by counting their renames, as the sets are.
Counting was rejected for slots: a Fortran rank that opens the restored slot for reading would be a turn ahead for good.

**Tests.** The scripts.

**A wrong turn.** At first a rank also joined a span that only an early `mkdir` of its slot had begun, so the first set of each slot was refused. A model that tested the fix showed that in `slots-made-early`.
The mend for that took a full directory that is renamed into a slot for an empty one, as `slot-directories-apart` showed.

**Cost.** Those sets are not saved. By reading, a rank that is two whole sets behind can still begin a slot's span anew; see [slots-apart-mix-steps](slots-apart-mix-steps.md).
