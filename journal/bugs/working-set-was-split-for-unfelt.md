# A database was split for a working set that made nobody late

**How it showed.** It was a known issue: databases were split on nodes that kept the limit, and also just after their load had ended.

**Cause.** The packer counts the cache only once misses have cost latency. The rule for splits compared the working set with a node's cache regardless.

**Fix.** The census keeps, for each partition, the share of its latest rounds in which it both missed the cache and was over the limit, outside bulk loads. The working set is a reason
for a split only while that is over half, which takes seven rounds. It still counts against a merge, or a tenant that a split had helped would be merged again.

**Test.** `a_working_set_is_split_for_only_while_its_misses_keep_making_it_late`.

**Cost.** A tenant that outgrows the cache is late for about half a minute before its split begins. One that misses, and is late for another reason, is still split.
