# A slow first read delays an agent's start

Script: `test/privileged/membership/slow-first-read-delays-start.sh`. A model found it.

**How it shows.** A first start on a new store took 43 to 46 s with 1,024 and 2,048 nodes, where 7 to 12 s are usual. The crowd makes each agent's first read slow, and the agent then rests for 30 to 45 s.

**Cause.** `Guest.Rest` takes twenty times the latency of one read.

**Fix.** That one time served two ends: it spared a slow store, and it kept further agents from being drawn while a new usher began. They are now apart. Draws are still twenty answers apart, by the latest answer. A rest is at most half of the time that the agent has waited so far, and a random half of that again. So one slow read of 2 s costs 1 to 1.5 s more.

The first proposal was to go by the store's usual latency, but an agent that has made one read knows none.

**Cost.** On a store that stays slow, an agent reads the usher's address more often. By arithmetic, at 0.5 s an answer that is five times and not twice. Up to 50 ms nothing changes.
