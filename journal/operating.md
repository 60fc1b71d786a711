# What an operator is shown

Someone woken at night asks three things: what a dead rack would cost, why checkpoints are skipped, and which node is to
blame. The answers have to fit one screen at 2,048 nodes, and be the same on the terminal, the page and the pager.

## One summary, worked out by the client
`internal/health` is a pure function from the leader's status to a summary, and all three views show that. It could have
run in the leader, but the leader is the one process whose time every checkpoint waits for, and a pure function can be
tested on a made-up cluster of any size. On such a status it took 3 ms at 2,048 nodes and 19 ms at 10,000 (one run, busy
32-core VM). The status as JSON is 1.1 MB and 5.4 MB, so the page gets a cut-down view: 97 kB and 462 kB.

## The cost of a dead rack
- **A restore plan for each domain** is exact, but it is 64 commands a look, each with a barrier in the commit log. That
  suits `kedge restore-plan`, and not a screen that refreshes every 2 s. Not built.
- **The newest checkpoint that is durable or has no bundle short of copies** needs only the list. It is never more hopeful than a plan.
  It is too gloomy with three copies, or when the short bundles are already in the store. Chosen.

Two traps. A checkpoint's age is not the work at risk: after three days in a queue a healthy job would page someone, so the
time between runs is left out. And nothing below the newest checkpoint that was ever durable is restored unasked. The first
version inferred that floor from the list, which is wrong once the floor itself is lost, so the status now carries it.

## One screen
Each section has a budget of lines. A dead rack is one line instead of 32, and what holds the run up now ranks above what it
has got over. Long messages were first cut at the end, which turned a store error into a long path with no "no space left on
device". They are now cut in the middle.

A real run showed the drain at "100%, 0ms left" for 4 s of its 6: bytes count as sent while they sit in socket buffers, which
at 24 MiB is all of them. It now says "finishing". Checkpoints much larger than those buffers will not show it.

## No leader: wait, then read the store
A dead cluster and one that is about to claim a new epoch look the same from outside, as the lease stands still in both. So a
command waits out a lease and an election, 9 s, before `list` and `verify` fall back. A store that is unused, or a copy, has
no lease to wait out and gets 2 s. Answering from the store at once would tell a script, during an election, that its newest
checkpoints are gone. An unused store is an error rather than an empty list, since it is most often a mistyped path.

## The dashboard's token
Login nodes are shared, so loopback alone is not private. A cookie was the obvious carrier and is the wrong one: browsers
send a host's cookies to all its ports, so any other user's server on that node would get it. A query string ends up in
logs. The token is in the address's fragment, and the script sends it as a header, which is also what Prometheus can do.

Metrics come from the same process and not from the agents, whose leader moves and whose nodes change with each allocation.

## Events
Events are entries of the commit log, and a status leaves the leader only once they are committed. So polling with a cursor
of epoch and serial is exact across leaders, with no stream to resume. Serials are log positions and have holes, so the
status names the last serial that it dropped. What is left: the end of an epoch takes its unread events with it. The log says `gap` there.
