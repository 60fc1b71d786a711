# Which fault scenarios the CI judges

## The problem

Up to 0.5.0, only three of 173 scenarios had to pass on unchanged code, and none had a hand-over or a sick rack. The CI must end within 30 minutes, and took about 21 without them.

## What was tried

Other work shared the 32 cores in each of these runs.

| Scenarios at once | Time | Result |
|---|---|---|
| 4 | About 20 minutes | All 173 passed. |
| 16 | 345 s, and 28 minutes for the whole CI without its build | One failed: in `grey-two-racks`, a restore gave up on holders that lost packets. Eighteen repeats passed. |
| 28 | 295 s | Four failed. Three had pauses 50 to 140 ms over the limit, and `lasting-refused-node` had four new epochs. Their causes were not traced. The host was taking about a tenth of the cores' time, which a rank cannot see. |

## The choice

The first guess was that the scenarios only wait, so that all could run at once. But a call beside a dead agent rightly takes 500 ms of the 550 that are allowed, so a crowded machine fails them. The limits stay as they are.
With four cores for each, the whole suite does not fit. The CI therefore runs 47, from every family, eight at a time. They include three of the five that failed above, and a near form of each of the other two.
