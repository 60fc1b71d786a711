# `kedge run --clean` found damage, and still exited with 0

Script: `run-clean-hides-damage`. A model that tested the operator's tools found it. It takes two faults.

**How it showed.** A byte of the last checkpoint went bad in a store with no room to write the file again. The read-back of `--clean` found that. After `--node-wait`, `kedge run` said
"the nodes' disks were not freed: its drain made no progress", then "Checkpoint 1000000001 (step 10) is durable", and exited with 0. Nothing in its log named the damage.
`kedge list` showed the checkpoint as only saved, so the job's result had its only good copies on nodes that were about to be given up.

**Promise.** `kedge run` exits with 0 only if the last checkpoint and every pin are durable (promise 13), and a damaged one is no longer called durable (promise 2).

**Cause.** `runner.drain` in `internal/launch/drain.go` turns every failure of `CLEAN` into a line of the log, and goes by the answer of the drain before it.

**0.3.0** also exits with 0, but its log names the damage. The script passes there only because that release goes on listing the checkpoint as durable.

**Fix.** After a failed `CLEAN`, `kedge run` asks the leader again. If the last checkpoint or a pin is no longer durable, it names that checkpoint, says to keep the nodes' disks, and exits with 1.
Any other failure to free the disks still leaves the status at 0, and so does a leader that no longer answers.

**Test.** The script, which fails without the fix.

**Cost.** A failed clean is followed by up to three more requests to the leader.
