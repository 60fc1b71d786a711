# A torn set is saved if another node made its directory

Script: `test/privileged/watch/watch-torn-set-in-others-directory.sh`. A model [saw it by reading](death-closes-torn-set.md), and another showed it with two views of one directory. The program breaks the manual's contract, since it still fills one set when it begins the next.

**How it shows.** The rank dies with both open. Set 3 is saved torn, and the job ends with 0 and the sum 15 in place of 121.

**Cause.** inotify tells a node only of its own changes, so its watcher never joins that directory, and does not hear that the sets overlapped.

**Why it stayed open in 0.6.0.** These were weighed.

| Way | Why not |
|---|---|
| Have each set that a node has not heard of wait for one more | That is every job on several nodes with a directory for each set. Each failure would cost another interval, and a program that keeps two sets, as the manual allows, could never save. |
| Have every node list the shared directory | Thousands would poll one directory, and could still join too late. |
| Doubt a set once a process on the node has gone | Scripts run short commands all the time. |

`--done` prevents it.

**Built, and undone.** The first way was built for one node: a set whose directory the node had not heard being made waited for two later ones. The script then passed. But a right program on the same two views, which wrote eight sets and kept the last two, ended with nothing durable. Without the change it had the steps 6 and 7.

**Fix.** The set is still copied when the next is begun, and only [its commit waits](../committing-a-set-late.md) for one more. So a program that keeps two sets goes on saving, and inotify is no longer asked.
