# One Raft group in a cell, or several

**Replaced** by [any voter acks](quorum-writes.md): a cell is still one group, but no write passes through its leader.

## The problem

One leader checks every frame of its cell. If it were the limit, several groups on the same seats would spread that work over all five nodes.

## What we measured first

Offered packed frames for 40,000 volumes, with no gateways or fleet in the way, one group on 19 shared cores held 2,000,000 writes a second at a p99 of 6.2 ms and peaked
at 2,757,000 ([threads](node-threads.md)). End to end, the same machine is full at a fraction of that, and what fills it is one packet for each write, in the gateways and the
hosts ([gateways](gateways.md)). More groups would not remove one of those packets.

## The choice

One group, and we did not build the other side: the leader is not the limit at Keyhold's load, or at twice that. Several groups would also cost something for certain. Most of the nodes' CPU goes on
work done once a batch (messages, wake-ups and a sync on each of five nodes), and each group would have batches of its own. Each restart would need one swap for each group, and recovery one plan.
Past one leader's reach, a mesh adds a cell.

That reach is nearer between [separate machines](real-machines.md): from about 1,000,000 writes a second, the leader's network is what limits a cell. Several groups would spread those
packets over five machines, so at that load the question is open.
