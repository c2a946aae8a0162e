# dashboard-misleading-figures (open)

It was reported without a reproduction script. While all appends are refused, Nodes shows a p99 of 0 ms and Topics says "online". Rely on the "Writes failing" banner.

The Topics document has no disk state. The cause of the p99 is not confirmed. No fix has been tried yet. It has no test yet.
