# A drain that rests

**Problem.** The drain never stopped. On a full node each of its beats holds the job up by 4 to 8 ms at 15 MB/s, of which a core's own work is about half. That was 0.2 to 0.4% on one machine,
and [most of the loss on 96](is-the-cost-flat.md), together with idle agents. Yet it protects only against faults that take two domains, which come about once a month.

## The period
If a drain costs the job C, and one starts every P, then drains lose C/P, and outages that are M apart undo P/2M more. The sum is least at P = sqrt(2CM). M is taken as 30 days.
The square root forgives much: a cost that is wrong by four times loses only a quarter more.

- **C is measured.** Each drain task reports what its node's meter has counted beside the workers of saves. The leader adds those up, and divides by the root of the number of streams, as a job's loss grew on many machines.
- **The limit is on age,** which a user can reason about, and not on the period. The next drain starts 1.5 drains before the limit.
- **Any trouble ends a rest,** and trouble is any event but a save or a drain. A list of the events that matter would have missed the next feature's. What has no event is asked for: pins, the rule, waits, a stop, missing ranks and refusals.
- **All of it is the leader's own state.** A new leader has measured nothing, so it drains at once. Nothing is added to the catalog or the store.

`kedge plan --compression 2 --allocation-time 12h --barrier 1ms --agent-core none`, before the other changes to full nodes:

| `--durable-within` | Drains in 76 days | The drain's cost for each checkpoint | Mean lag | Work redone | Runtime lost |
|---|---|---|---|---|---|
| 0 | 7,230 | 1.08 s | 30 min | 1.38% | 15.09% |
| 1 h | 4,086 | 0.54 s | 35 min | 1.38% | 14.97% |
| **2 h** | 2,339 | 0.25 s | 50 min | 1.41% | 14.92% |
| 4 h | 2,339 | 0.25 s | 50 min | 1.41% | 14.92% |

Two hours is the shortest of these limits that costs nothing there, and it cuts the store's load by two thirds. The plan's worst lag was 2 h 15, against 1 h 26 with no rest, since it counts the time for which the job stands still.

On 32 quiet cores, six trials lost 0.78 to 1.22% with the drain running, and 0.59 to 0.98% with it resting. Its own gain was 0.13 to 0.28 points, with the longer lag charged.
**That figure is worked out** from each trial's measured drain, by the leader's function. No trial is long enough to see a rest.

## Keeping short jobs as they were
By the formula alone, a drain of 1 ms would rest for 72 s, and hundreds of scripts would time out. These were considered:

| Option | Verdict |
|---|---|
| No rest in a run's first ten minutes | A cliff, and no test of real agents could reach a rest. |
| No rest after a drain of under a minute | A quick store with a dear client would never rest. |
| A rest of at most nine drains | The same. |
| **No rest under 50 ms, and a period of at most the time worked so far** | Chosen. Such a drain is cheaper than the pause. A young job fails most often, and the period doubles, so it reaches an hour with the fourth drain. |

## What it does not do
- With a free core the measured cost is 0, so that drain still takes a shared store's whole rate. Counting memory bandwidth would give a period of only about two drains.
- M is not learnt. An outage starts a new epoch, whose totals begin at zero.
- The campaign's ranks sleep, so its drain costs nothing and never rests. It gains nothing and is charged nothing.
- Rarer and larger beats for the drain were not tried.

## Two seeds in 2,000
The simulation with a resting drain failed twice. Both were faults of its model that its quicker store had reached, after a backup was put back, and in neither was the drain at rest.
- Its operator answered the restore's question at random, picked a damaged checkpoint twice, and each time waited half a minute for another launch to fail. The error had named a whole one. The operator now follows that advice after a refusal, so the advice is tested too.
- The checker did not know the gap with which `kedge clean` gives up copies that have no record, in a recovered store. It now accepts that only during a clean, with every node heard, and with whatever the job could go on from in the store.
