# The leader changes while the store's damaged file of a checkpoint is written again.
# It is no pin, so nothing reads it back before the nodes' copies go: the next leader must know of the damage.
rule 5
agents A a b c d e
launch
save 1 durable
rot 1
tasks 10s
start-kedge verify
await damage
new-leader
for 2 3 save $ durable
pass 1m
holders 1
> none
kedge verify 1
kedge rollback 1
launch
> restored 1
