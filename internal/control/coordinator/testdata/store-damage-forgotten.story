# The leader changes while the store's damaged file of a pin is written again.
# The next leader must mend it before the nodes' good copies go.
agents A a b c d e
launch
save 1 pin durable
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
