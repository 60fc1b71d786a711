# A large node's save outlasts the interval, when its partner is small

A model found it, as a tester. No release had it.

**How it showed.** Two full nodes had 500 and 50 MB, a link of 1 Gb/s and a call every 6 s. Each save took 6.5 to 8 s, where 0.7.0 took 4.5, and a call was skipped.

**Cause.** A receiver took the beat of its [march](../a-march.md) from its own state, and so read too seldom for a larger sender.

**Fix.** Each chunk names the longest beat that its sender can bear, and the receiver keeps to that until the next call. Calls that are under 10 s apart have no march.

**Test.** `TestAReceiverKeepsTheBeatOfALargerSender` and `TestAMarchFitsTheSaveAndTheInterval` check the rules. With real agents and a call every 6 or 12 s, the tester's nodes now save in 4.5 s and skip nothing. That run is not in the tests.

**Cost.** Eight bytes a chunk. A job that calls more often than every 10 s gains nothing from the march.
