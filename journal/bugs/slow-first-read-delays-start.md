# A slow first read delays an agent's start

Script: `test/privileged/membership/slow-first-read-delays-start.sh`, which is expected to fail. A model found it.

**How it shows.** A first start on a new store took 43 to 46 s with 1,024 and 2,048 nodes, where 7 to 12 s are usual. The crowd makes each agent's first read slow, and the agent then rests for 30 to 45 s.

**Cause.** `Guest.Rest` takes twenty times the latency of one read.

**Fix.** None has been tried yet. This one is proposed. Go by the store's usual latency.
