# A node that lost 40% of its processor to another task was not found slow

**How it showed.** On separate machines, a real-time task took two fifths of one node's processors. It kept its leaders, and 26 of its 37 tenants stayed over the limit.

**Cause.** Only time that a hypervisor steals was measured. A task that takes short slices adds about a millisecond to the mean probe, and the margin is three. We did not measure that run's probes.

**Fix.** The share of its processors that neither the node uses nor lie idle is a symptom like stolen time, and is held against its peers'. With more processors than it may use, that counts
only while its threads wait for one.

**Test.** `a_node_is_slow_if_another_task_takes_two_fifths_of_its_processors_and_not_of_spare_ones`. The run on separate machines has not been repeated.

**Cost.** None in requests or formats. A node whose machine has other work loses its leaders even if its tenants were within the limit.

**Attacked.** An independent review read the fix, and found two false verdicts, which it showed in tests of the rule and not on real machines. The kernel's work for a busy node counted as another task's, so an overloaded
node lost its leaders. And of two nodes on one small machine, the idle one saw the other as such a task. Now one and a half times a node's load beyond its peers' is taken off first, and the symptom needs two peers
(`the_kernels_work_for_a_busy_node_is_not_another_tasks`, `of_two_nodes_on_one_machine_the_idle_one_is_not_slow`).
