# Commands after the agents have ended

On a laptop, `list`, `status` and the first `rollback` after `kedge run` each took 9 s: the time that a live cluster can be
without a leader.

- The notice of `kedge run` alone is not enough, since agents that it did not start outlive it.
- Refused connections alone are not enough, since a firewall refuses for live agents too.
- Chosen: both together. `list`, `pin` and `rollback` then take under a second, and `status` 2 s, in case new agents are starting.
  A wrong guess is safe: the command claims an epoch, which fences a cluster that is alive after all.

The first version used the notice as `status` reads it, which drops one that the job has gone past. A rollback counts as that, so
the `list` after it took 9 s again. It now reads the last notice, however old.
