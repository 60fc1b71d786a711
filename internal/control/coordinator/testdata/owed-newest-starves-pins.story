# The job saves faster than the store drains, and the rule names each of its checkpoints.
# A drain of the newest is not the pins' turn, though it is owed, so the pin is among the first few.
rule 2,6h:4,1000steps:5
tasks 30s
agents A a b
launch
for 1 2 save $000
save 3000 pin
for 4 38 save $000
events durable
> 1000 11000 3000
