# A node that was paused during a forget barred the forgotten node when it woke

**How it showed.** In the simulator. The order to forget waited at a paused node. The forgotten node came back and lifted its bar, and was then barred again. No loss was shown.

**Cause.** The call was confirmed once, before the order went out, and each node acted on its copy however late.

**Fix.** Each node has the call confirmed before it bars anybody (ORDER-2). It holds no lock meanwhile, so it also refuses an answer that has itself taken over two seconds.

**Test.** `a_node_that_was_paused_during_a_forget_bars_nobody_when_it_wakes`.

**Cost.** One round trip for each node. One that cannot reach the node which took the call is listed as not told.

**Attacked.** An independent review froze one of three real nodes during the `fleet forget` of another, brought that one back, woke the first, and killed the third. The forget had named the frozen node as not told, and the two went on as a majority with every row. It did not try several cells.
