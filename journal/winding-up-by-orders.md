# Agents hear in their orders when they may end

[A job whose `kedge run` is lost](losing-the-launcher.md) is ended by its agents. Each of them used to ask the leader for the status, as an operator does, and found that leader through the store. A review showed three faults in that.

- One question with no answer counted as "the others have left". So [an outage of the store](bugs/cut-rope-meets-outage.md) made an agent leave under its ranks.
- A killed launcher cuts all ropes at once. A status takes the leader 11 ms and 670 KB at 8,192 nodes, so one round of questions would take 92 s and 5.5 GB. That is projected from the cost of one status. Each agent gave up after 10 s, and left with no drain.
- The agents asked at different moments, and each needed the cluster for its answer. One that was late found only a cluster of its own, and began its waits again. That fits the agents that once stayed for over 100 s: 30 s to call the job abandoned, a minute of no drain, and the pauses between questions.

| Design | Verdict |
|---|---|
| Keep the connection, and ask more seldom | Not built. It still costs the leader nodes² for each round, and the agents still hear at different moments. |
| The leader's agent asks, decides, and has the leader pass that on | Not built. It would need the store to find its own leader, and an agent with a cut rope would depend on another whose rope holds. |
| The leader also makes the last drain, and judges when that is stuck | Not built. It would need a second measure of a drain's progress. |
| **Agents say that they would leave, and the leader tells all what it knows** | Chosen. Only the leader's own agent asks for a status, every 2 s, and only once it has a drain to follow. |

The leader looks at a job with no ranks once a second at most, and works out nothing while no agent is leaving. So the cost no longer grows with the number of agents that ask.

**A stronger witness.** An agent used to go by its own rope. Now the job is abandoned only if no agent's rope holds, and `kedge run` has asked nothing for 30 s. Before, one reset connection and a launcher that waited for a hung store were enough to kill a node's ranks.

**Leaving together.** All agents get the same word in the same step, and wait one second so that it has reached the last. Each passes "abandoned" on to the next leader, which need not count again. A leader that cannot tell undoes nothing.

**A wrong guess.** The first version had the agents of a frozen heir leave as soon as they could, and `recall-fails-on-slow-store.sh` failed. The old allocation could no longer ask for the job back, and took 85 s to claim it. Before, the same slow store had delayed the agents' questions. They now stay while a donor's rope holds, and at most for the minute in which nothing moves.

**What is left.** An agent that has no session at that moment misses the word. If it has a disk, it leaves a minute after it has started a cluster of its own, or sooner if the job's command is given again. An agent in a lobby holds nothing, and now leaves as soon as its rope is cut.
