# Is the cost flat?

**The question, written before the run.** On one machine, paced work on a free core costs the ranks next to nothing. Is that still so on 24 and 96, where a step waits for the
worst of them? The goal is at most 0.25% on the ranks' cores at 1 ms barriers, and under 0.1 point more on 96 than on 4. And do full nodes lose less than the floor, now that the drain
really reaches a store? One machine cannot say: [the growth](runtime-lost-on-many-machines.md) came from machines that are not alike.
