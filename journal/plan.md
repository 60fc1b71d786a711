# Checking the plan's runtime lost

The first check predicted 20% and measured 39%. It said little about the model: the host was contended, the benchmark
measured no slowdown, and its two failures were scheduled where the plan draws them at random.

## The method

- **Inputs from other runs.** Costs taken from the predicted run would make the check a sum of its own parts. They come
  from a rehearsal with its own clusters and its own run of the steps alone. They are means, since slow cases add up too.
- **Random failures, in real time.** Gaps counted from each launch's first step would never hit a job that is resuming, and the
  plan does. With a spare for each failure, all ranks would end up in the spares' rack, so a dead node returns after 2 s.
- **The rate that occurred.** A mean of 5 s gave 2 failures with one seed and 14 with another, and losses of 12% and 44%. Against the
  nominal rate, one run would test only the dice. So the plan is told the count, and not the times.

## What was wrong in the model

All three were found by reading the model against the service, and none has a constant to fit.

| Fault | How it showed | Effect of the fix |
|---|---|---|
| A fallback did not wait `restore_wait` for the dead nodes | From the coordinator's code | 32.3% became 35.3% at 12 nodes, where 33.2% was measured |
| Each failure before the next save read the store again, though survivors keep their shards in memory | A 4-node run that lost 31% was refused as hopeless | 6.62% became 6.56% for 2,048 nodes in 12-hour allocations |
| One fallback was counted again at each failure until the next save | 1.7 predicted in 18 failures, and none seen | 0.3 predicted |

The two runs with seed 1 came before the last two fixes. They were predicted as 12.4% and 35.4%, and the table in the docs has
the fixed model on the same inputs. The other runs came after.

## What is left

- The worst error, +20.05%, is a run with no fallback. The mean of the simulations has 0.18, and each is costly at that rate. Its steps alone also took
  41 s, against 34 s with the other seed; the number of steps is calibrated anew in each run, so drift cannot be told from that.
- The run at -14% had one recovery of 9.4 s among ten of about 0.8 s, nearly all of it before the relaunch. The cause was not found; a lost quorum
  would fit, and the model has no Raft group. Without it the run would have lost about 52%.
- A first run at 96 MiB was cut off after 200 s with no result: at the default store rate each of its drains takes about 10 s.
- If one simulated run loses over 95%, the plan refuses to answer. With 1,000 of them, and a failure every 1.5 s, one does.

## The model for one beat

The old model dealt pieces out at random in every step, which the agent no longer does, and it left the disk out. The new one has a term
for each part of the agent's work. Doctor measures the processor time of each, and no constant is fitted.

| Part | Model |
|---|---|
| Compressing | One burst. The agent and a spinning rank take turns of 4 ms, so it costs 1.6 times its work at 1 ms steps, and once at 20 ms. This was added after a first run showed 400 ms between the two. |
| Copying | On beats of 1/16 s. A core's records in one beat are drawn from a Poisson distribution, up to what its sockets hold, and the busiest core of the job counts. |
| The kernel's receiving | Off the beat, in packets of 64 KiB, so each step waits for its busiest core. |
| Disk and drain | Whole chunks, dealt out evenly to beats and cores. |

**The check missed its target of 20%.** Doctor ran on two 8-core VMs of one cluster of four. The runs were on later clusters of such VMs, with 7 ranks
of 312 MB each, a ratio of 2, and the drain going to a directory. The rates were scaled to 7 cores. Each cell is predicted, then the mean of two replayed runs, at 20 ms.

| Machines | 4 | 24 | 96 |
|---|---|---|---|
| Pause, ms | 40; 87 | 40; 173 | 40; 262 |
| A save's slowdown, ms | 1,348; 1,631 | 1,381; 2,916 | 1,403; 4,302 |
| Drain, % | 0.11; 0.14 | 0.11; 0.31 | 0.11; 0.63 |
| Idle agents, % | 0; 0.22 | 0; 0.25 | 0; 0.46 |
| Time to saved, s | 3.5; 9.6 | 3.5; 11.5 | 3.5; 16.3 |
| Runtime lost, % | 0.57; 0.94 | 0.58; 1.58 | 0.59; 2.57 |

On 4 machines the slowdown and the drain are about a fifth low, and idle agents are most of the rest. The model hardly grows with the
machines, and every measured part does, even the pause, which has no network in it. Plain TCP on a beat grew as much, from 1.19 to 2.66%.
So the likely cause is that the slowest of many unlike VMs sets the pace, which one pair cannot show. That was not separated. A factor
for it would make this table fit, and would say nothing about a real cluster, so there is none.

Doctor's memory rate was over twice what the pause showed. Its sample is 32 MB a core and is copied four times, so caches may flatter it; that was not
traced either. Scaled to 128 cores it would be 1 TB/s, so the default comes from the pause on a full 32-core VM instead.

The plan is low on one machine too, where unlike machines cannot be the cause. From doctor's rates on two of the four nodes of the full-size benchmark, it gives a save's
slowdown of 830 and 1,040 ms at 1 ms barriers, and a pause of 62 to 68 ms. The benchmark, on the same host and within the same minutes, replayed 1,250 ms in its better run and
measured pauses of 160 to 214 ms. There all four nodes share one memory bus.

**The best interval** was the edge of a search around Young's formula, which takes the drain for a cost of each checkpoint. Walking downhill by simulation
found the true one, but took 13 s, and minutes for a small state whose best interval is 10 s. The two losses that depend on the interval are now minimised
directly, and only the result is simulated.

## Idle agents
The plan left them out, although they are a fifth of the loss on one machine. Doctor cannot time them without a cluster, so they are a flag. Its default of 0.2% is from the
32-core benchmark, which is not among the runs that check the plan. A save also became cheaper [once its own copy stopped polling](one-beat.md#a-copy-that-polled-while-it-waited).
With both, and the same rates from doctor, the error at 20 ms is -4, -37 and -59% on 4, 24 and 96 machines, and at 1 ms it is -14, -49 and -68%. The growth with the machines is still not modelled.
It [is now](is-the-cost-flat.md#the-plan).
