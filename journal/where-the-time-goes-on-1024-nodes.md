# Where the time goes on 1,024 nodes

## The question for many machines
One machine cannot show a save's tail on links whose speeds differ as real machines' do, nor a store of 32 stripes under 1,024 agents.
After the changes to [hedging](the-tail-of-a-save.md), to the store's slots and to the loss of a leader, how far is each phase from its limit, and are saves quicker than in 0.7.0 on the same machines?
