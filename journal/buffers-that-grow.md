# Buffers that grow

**Problem.** A buffer that changed its size was mapped anew, by the agent and by the rank. On small pages that takes about a second for each GB. Release 0.5.0 gave up after `max_stall`, and could skip [every call](bugs/resized-state-never-saves.md) of a model that adapts its mesh. Release 0.6.0 took the time, and [broke promise 6](bugs/resized-state-pause.md).

**Rule.** A call pays only for pages that its buffer never had. If those take longer than `max_stall`, a plain call with protected regions is skipped. Once they have taken a quarter of it, the buffer grows ahead of the state.

| Option | Outcome |
|---|---|
| Double every buffer that grows | This was the plan, and was not built. A state that creeps up by 1% would take twice its memory on every node. The call that doubles would also wait for twice the pages. |
| Move the page tables with `mremap` | Not built. A move to an aligned address leaves holes, in which another thread can map memory that Kedge would then unmap. |
| **Map four times the buffer's size, beyond the end of its memfd** | Chosen. It takes only addresses. A buffer's ID now names its memfd and counts its sizes, so the rank knows which pages it still has. Older libraries map anew, as before. Under `ulimit -v`, and below 64 MiB, only the buffer itself is mapped. |
| **Add real pages only after growth has been slow** | Chosen. The rank measures that, so huge pages and small states cost no memory. The agent adds four times the latest growth, up to one state, between calls. It leaves room for a second buffer of every rank, and on diskless nodes for the copies of twice the state. |

Saves by value still take the time for their new pages, which promise 6 allows, and so are never skipped for them.

## Measured

These are single runs on small pages, on a machine with a load of 60 to 100. `max_stall` was 0.1 s, to keep the sizes small. Each call came straight after its protect call.

| Case | 0.6.0 | Now |
|---|---|---|
| One rank grows from 100 to 1,600 MiB, by 300 at each call | Three calls took 357, 615 and 669 ms. The agent answered two too late. | The first was skipped at 100 ms. The others took 238 to 345 ms, with their copies. The buffer ended at 2,800 MiB. |
| Two ranks swap 50 and 500 MiB under a cap of 1,050 | All five were saved. The first took 757 ms. | The first was skipped, and four were saved. |
| The same under a cap of 720 | Three of five were skipped. | Three of five were skipped, for lack of room. |

Later runs had a load of 150 to 330. As one rank grew from 100 to 1,300 MiB, a save by value saved all four calls, and a diskless node with no cap all but the first. Under caps that left no room ahead, 1,660 MiB with a disk and 3,000 without, only one call of four was saved. So a tight cap costs such a model checkpoints.

Sixteen ranks on one node went from 40 to 190 MiB each, under a cap of 4,000 and the default `max_stall`. In two alternating rounds, 0.6.0 saved 1 and 2 calls of 6, and this code 3 and 6. The load fell meanwhile, which favours this code. The buffers never passed the cap in any run.

## The third call

Skips were expected to follow the doublings, and not the calls. That holds for one rank. But any rank's skip is the job's, and ranks grow at different calls. In `moving-front-never-saves.sh`, another of four ranks grows tenfold before each call, and all four calls were skipped. With thousands of ranks that could go on for hours.

Nothing can warm those pages in time, short of giving every rank the memory of the largest that it may become. So either the bound gives way there, or the job stops saving. Once two calls in a row were skipped, a resized call now takes the time for its new pages, and the script's third call is saved. That breaks promise 6, and is an [open bug](bugs/third-call-pause.md). Such a job saves at every third call, where 0.6.0 saved at each with a longer pause. It can pass `KEDGE_REQUIRED` to have that back.
