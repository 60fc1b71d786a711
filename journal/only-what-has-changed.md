# Sending and working out only what has changed

## Problem
With `--keep 1000` on 32 agents, a model that tested 0.4.0 saw saves slow from 0.1 to 4.3 s, and the leader take 450 to 666 MB.
Every report listed 2,000 copies. Every commit also had the leader survey all bundles, and every round of orders judge all copies.

## Options
- **The node notes each change as it makes it.** The least work, but one forgotten place gives the leader a wrong picture, and it deletes by that picture. Not built.
- **Changes with acknowledgements and checksums.** A second protocol, which runs only after a fault. Not built.
- **The session compares the node's whole state with what it last sent, just as it sends.** A session delivers in order or ends, and
  the next starts empty at both ends. So there is nothing to recover. Chosen, for the long lists of the orders too.

The leader now looks again only at the checkpoints and copies that a change bears on. After every step, the simulation holds its picture against
the node's own state, and its findings and orders against ones worked out afresh. Five planted bugs show that those checks can fail.

## Gains
| `--keep 1000`, 32 agents, one run each on a loaded machine | Largest agent, MiB | In the next allocation |
|---|---|---|
| Changes, and a survey by checkpoint | 123 | 390 |
| And inherited records one to a message, with equal ones shared | 136 | 204 |

We had not foreseen the second row: each of 16 keepers brought the same 1,000 records. By count, ten saves on six nodes take 26,700 bytes of reports,
60 looks at a bundle and 480 verdicts on a copy, whether 2 or 200 checkpoints are kept.

## Mistakes that the checks found
A thinned checkpoint counts again when the store log lists it, which nothing told the survey. And an order to drop a surplus copy was not taken back when another holder went down.

## What still grows
The leader holds a record and the holders of every kept bundle, so its memory goes with nodes times `--keep`. Both at their limits would take gigabytes.
A step still walks the list of checkpoints, and a node its list of copies. The store log lists each durable checkpoint.
