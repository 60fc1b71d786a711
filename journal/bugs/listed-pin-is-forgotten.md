# A checkpoint that `kedge list` shows as durable and pinned is deleted by the next allocation

Script: `test/privileged/copies/listed-pin-is-forgotten.sh`.

A model found it. The class is LOSS, and the trigger is an ordinary fault: the store is read-only for the end of an allocation.
Kedge promises that pins survive garbage collection, and that `kedge drain --wait` waits for every pin (promises 8 and 13).
`kedge pin` of a durable checkpoint times out with "may yet do so". The operator checks, and `kedge list` shows it as pinned, with its note. `kedge drain --wait` gives 0. The next allocation has the same nodes and disks, but no pin, and deletes the checkpoint after two saves. Unlike in pin-while-store-away, no node is changed.
The cause is that internal/control/coordinator/status/status.go shows `Next.Pins`, which the store log may lack. The nodes keep a notice only for a pin that is not in the store (`Entry_Pin` in internal/control/catalog/catalog.go), and commands/drain.go does not wait for the log to have a pin.

**Fix.** A pin is listed only once the store log, a notice or a record tells of it, and `kedge drain --wait` waits for the log to have each. The history checker now takes a list for an acknowledgement.
