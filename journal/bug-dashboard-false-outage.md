# dashboard-false-outage (open)

It was reported without a reproduction script. For 2 s after a paused node resumes, its dashboard says "Writes failing" while writes work. Compare with the page of another node.

The cause is not confirmed. No fix has been tried yet. It has no test yet.
