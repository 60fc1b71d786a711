# `kedge run` waited for ever for a node that no leader listed

A model found it, since `watched-hand-over-history` hung in one of about 30 runs.

**How it showed.** A node of the new allocation died just as the job was launched there. The watchers ended, and for seven minutes `kedge run` named no lost node and launched nothing.

**Cause,** by reading, since the hung run's status was not kept and 96 aimed kills did not repeat it. After a failure, the supervisor waits while a node is down but not yet lost. One that the status does not list counted as down, and never as lost. An epoch does not list a node that died before the store log had it.

**Fix.** A node that had ranks is lost if a leader that has gathered its nodes does not list it.

**Test.** `TestANodeThatNoLeaderListsIsLost`, which hung in the same way before.

**Cost.** None that is known.
