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
