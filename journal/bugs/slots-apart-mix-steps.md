# A late rank's slot was paired with a later step

Scripts: `slots-apart-mix-steps`, and `slots-far-apart`, which is open. A model that tested the clients and `kedge run` found the first. 0.3.0 has it too.

**How it showed.** Under `restart.{slot}.{rank}`, rank 0's step 5 was saved with rank 1's step 3, and the job resumed from that.

**Cause.** Once a listing had shown both slots of a rank, turns might have been missed, so its files were paired by their times for the rest of the launch. Drift looks the same.

**Fix.** Times now decide only for the listing that shows both slots. Where several nodes list, their reports come in any order, so times decide until the rank is seen to join the newest set.

**Test.** The first script.

**Still open.** If the others are two sets ahead in that very listing, it looks the same whether the rank has caught up or has not. Never to move the rank on would leave a job
whose watcher once missed two turns with no more checkpoints. The kernel's events could count the turns, but only on the writer's node, and only if it opens each file once.

A model that tested the fix ran the first script on two nodes, each with its own directory, and the steps were still mixed, as in 0.3.0. Rank 1 is never seen to join the newest set
before it falls behind again, so times go on deciding. With a shared directory, the script passes on two nodes.

**An attempt that failed.** The listing node numbered each file's turns by the kernel's events. Where that number equalled the listings' count, no turn had been missed, so the times were not asked.
The events never moved a rank on, since a file that Fortran only reads looks like a turn. They were set aside once the program made a slot's directory, the kernel dropped events, or the times moved any part on.
`slots-far-apart` then passed, as did the other scripts with slots. Of 240 random jobs with crashes, whose ranks drift up to four sets apart, 4 mixed steps, where 16 had before.
But one of the 4 had been right: it mixed steps in 10 of 12 runs with the change, and in none of 12 without. Its writes were 2:1-2, 2:3, 0:1-2, 0:3-4, 2:4, 1:1-3, 0:5-7, 2:5-7 and 1:4-5, each a rank and the steps that it writes at once.
Without the change it got no checkpoint and started over. With it, step 6 of ranks 0 and 2 was saved with step 4 of rank 1. The likely cause is that a listing takes their step 6 for the end of step 4,
and that the wrong guess about rank 1 had hidden this. The script also still failed when the program made the slots' directories, and the listing node has no events of another node's writes to shared files. So the change was not landed.

**Why waiting for a proof was not built.** Let rank 0 write four sets. Let rank 1 then write either two or four between two listings, and after that one for each of rank 0's.
Both jobs show the same names, sizes and times for as long as they run, but only the second has its ranks at one step. No later listing proves either, so that right job would get no more checkpoints.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`slots-far-apart`): `{slot}` is refused, and with steps in the names, files go together by their label.
