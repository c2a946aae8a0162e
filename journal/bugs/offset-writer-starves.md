# A nearby committer starved a distant one

Known from `abandoned-requests.md`. In a simulated cluster, a commit with 400 ms of delay failed beside one every 20 ms for the
same partition.

**Cause.** Each nearby commit revoked the distant ticket during its round trip.

**Fix.** A request that has lost a ticket reserves the next with priority. The leader withholds later overlapping tickets until
that one is redeemed or has expired. The repetition with a redeemed ticket is in `repeated-join-fences-successor.md`.

**Cost.** The nearby commit waits for one distant round trip, at most 2 s.

**Test.** `TestFrequentNearbyCommitsDoNotStarveADistantOne` fails without the fix. I did not run this on real processes.
