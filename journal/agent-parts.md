# Splitting the agent

**Problem.** The agent was one object over 24 files. Three rules decided whether a core was free, and none of the replication
could be run without sockets and a clock.

**The split.** `holdings` has the copies, `save` the drafts, `restore` the readers, `tasks` the leader's orders and `runs` the
ranks. `sched` alone knows about cores, and `agent` joins them.

**One lock stayed.** A lock for each part was the first idea. But a report must show attempts, holdings and tasks as of one
moment: the leader acts on a task that is done and a copy that is not yet listed. So `board` keeps the one lock, which is
never held across I/O. In the profile of tiny shards it does not show.

**Replication is pure.** `steer` takes a view and returns a plan. Its simulation gives a node a link, a disk and six partners
that are slow, freeze, die, fill up or cannot sync, over 300 seeds. It found no fault in the rules, which moved unchanged. It is a
simulation of one node, and is not joined to that of the leader.
