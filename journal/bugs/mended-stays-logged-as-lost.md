# A pin that was mended stayed listed as lost

Script: `mended-stays-logged-as-lost`. A model that tested the operator's tools found it.

**How it showed.** A purge took a pin's files, and `kedge drain --wait` had them written again and said "it is durable". The agents then ended. `kedge list` called the pin lost, and
`kedge rollback` refused it. With no delay of the log, one of three tries of `kedge run` ended so, with status 0. The files are whole, and `kedge verify` puts the log right.

**Promise.** `kedge run` and `kedge drain --wait` succeed only if the last checkpoint and every pin are durable (promise 13).

**Cause.** `fateOf` in `coordinator/drain_command.go` answers once `Secure` holds in the catalog. It does not wait until the store log has the `Mended` entry, though the log has the `Flawed` one.
An online `kedge verify` that finds a lost checkpoint again answers early too.

**Fix.** `kedge drain --wait` and `kedge verify` answer only once neither the log's last entry nor the one being written calls a mended checkpoint flawed.

**Tests.** The script, and `TestDrainAndVerifyAnswerOnlyOnceTheLogHasTheMending`. Both failed before.

**Cost.** After a mending, those commands wait for one more log entry.

**0.3.0** does not notice the purge at all (`purged-called-durable`), so the script cannot be set up there.
