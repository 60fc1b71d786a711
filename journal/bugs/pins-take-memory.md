# An agent's memory grows with every pin

Script: `stress/pins-take-memory`. A model that tested large and long jobs found it. **It is open**, and no fix has been tried.

**How it showed.** After 200 pins of a model with 4,000 arrays, a voter had about 700 MiB resident. With larger records, and from about 480 pins on, no second voter could join.

**Cause.** The catalog holds the whole record of every durable checkpoint, on every voter, and a new voter gets all of it in one message.

**What to try.** Keep only a summary of a checkpoint that is only in the store, and read its manifest when it is chosen, verified or mended.
