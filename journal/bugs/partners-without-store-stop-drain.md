# Two partners without the store stopped every drain

Script: `test/privileged/stalls/partners-without-store-stop-drain.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** Two of 18 nodes, which are partners, lose their mounts. Nothing becomes durable while that lasts, and Blame says "no node".

**Cause.** Only a bundle's holders were asked to write it.

**Fix.** Once all of them have failed to, another node reads it from them and writes it, as for a thinned checkpoint. A store that is full or down does not count; the first version relayed then too, as `old-store-error-ends-drain` showed. They are still not called sick, since the job can use them.

**Cost.** Such a bundle crosses the network once more.
