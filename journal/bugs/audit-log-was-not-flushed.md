# A change could be missing from the audit log

**How it showed.** By reading. The line was not flushed, and was on one disk.

**Cause.** The log was built to outlive a process, and no more.

**Fix.** A change's line is flushed before the change is made, and again with its status before it is answered. It is also sent to two other nodes, in other zones if there are any, and one of them is awaited for up to a second.
A node that is alone, or whose disk is full, still takes the call: forgetting a node or dropping a database is then the way out.

Usage is not changed. Processor time and reads are known only once the work is done, so counting them without loss would put a flush on a majority after every read and every aborted statement, and a statement whose node dies would still go uncounted.
What is lost is bounded, and only ever in the customer's favour. Commits and sizes are durable, and are made good.

**Test.** `a_change_is_flushed_and_a_read_is_not` and `the_record_of_a_change_outlives_the_disk_of_the_node_that_took_it`.

**Cost.** Two flushes and two round trips for each change; not measured. A node keeps up to 16 MiB more.

**Attacked.** An independent review read the fix, and counted the lines on five nodes after about 800 changes during which three were killed in turn. Others had taken the copies over. A list of the whole fleet showed each call once. It cut no power.
