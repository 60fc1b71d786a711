# Something killed other tests' agents

Script: `test/privileged/launch/reused-group-is-killed.sh`. A model saw `make test` fail in 1 of 717 scripts for an ordinary user on a busy machine: an agent got `SIGKILL` within a second of its start.

**Cause.** Without root, the scripts share 32,768 process IDs, which 48 scripts use up in seconds. Reading found two senders that can hit an ID which has been used again. Nobody knows which one struck that time.

- The product. When a launcher has ended, `kedge run` tells the rest of its group to end, polls for a second, and kills the group, all by its number. A comment said that no other group can get the number while this one has members. That is true, but the last member may go between two polls. An agent of `kedge local up` leads a group of its own, so it fits. The script makes this happen at will, and on 0.7.0 it ends an unrelated program.
- The scripts. Some kill an ID that they noted earlier, whose process may have ended. `plain-gzip-fails-after-lost-node` does so some seconds after it has killed that process's node.

**Fix.** A group is named by its leader's ID and birth, and is not signalled once that ID belongs to a later process. Outside the sandbox, the scripts' `kill` leaves out any process that another script has started.
