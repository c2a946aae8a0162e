# A CPU-starved cluster may not recover (open)

**Found by.** The project's scale tests; `restart-storm.md` and `growth.md` had it.

**Symptom.** Nodes without CPU time lose their links. 6,000 Metadata clients on 8,000 partitions stalled nodes for 12 s.

**Cause.** Not traced beyond those files.

**Fix.** Nothing was tried.

**Cost.** None.

**Test.** It has no expected-failure test yet.
