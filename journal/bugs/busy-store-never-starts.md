# Agents never started on a busy store

Script: `busy-store-never-starts`. A model that reviewed the fixes to the store found it.

**How it showed.** Six agents on a store that took 0.4 s for each file operation logged "waiting for the store" without end. With release 0.3.0 they started in 29 s.

**Cause.** An agent had 10 s to read the credentials and the store's identity, and began again if that was not enough. The checks for an unmounted or replaced store had added reads.
The store's time grows with the number of agents, so thousands would meet the limit on a much quicker one.

**Fix.** Each try that runs out doubles the next one's time, up to 2 minutes. The credentials are read only once, unless a mount is missing.

**Test.** The script.

**Cost.** After a long outage at the start, a request that hangs is given up later.

**Again, on S3.** When the script's store became a bucket, a start took 27 requests, and the tries of 10, 20 and 40 s were all wasted. Now each call has its own limit,
and only that call is made again. The agent starts in about 60 s, which is what those requests take.
