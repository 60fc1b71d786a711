# Two components opened one run, and one was told of the other's checkpoint

Script: `two-communicators`. A model that tested the clients and connectors found it.

**How it showed.** Under one `kedge run`, an ocean and an ice model each opened Kedge on their own communicator, on different nodes. The quicker
component completed a checkpoint by itself, and the ranks of both heard that it was durable.

**Cause.** Both got the launch's run ID. An agent refuses a second rank 0, but only on its own node, and the leader merely counted ranks.

**Fix.** The leader ends a run as soon as its nodes report different jobs or sizes, or more open ranks than the run has. That happens before any
node hears an outcome, and every rank gets the reason. A store holds one job, so no right answer can be given here.

**Tests.** `TestTwoGroupsThatOpenOneRunSaveNothing` in `internal/control/coordinator`, and the script. An older test had put the one rank of a run on
two nodes; it now uses two ranks.

**Cost.** None. After a change of leader, the ranks get the general message that their run was ended.
