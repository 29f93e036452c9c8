# A write ran after the guard had reset its connection

**Found by.** An independent test.

**How it showed.** A write waited for a lock when its node was stopped. The client was reset, saw that nothing was written, and sent it elsewhere. When the node went on, the first committed too.

**Cause.** The guard discards only what is still in a socket. The node did not learn of the reset, and sent the step again, as after any lost link.

**Fix.** The guard tells its node before it resets. From then on no step of such a connection is sent, and none gets consent (O8). A step that has taken long needs consent by the clock, since after a stop its work can end before its timer is heard. The guard's waits also run by the clock now: clients' own resets used to put its reset off.

**Test.** `what_a_stopped_process_had_read_from_its_clients_is_never_run`, `consent_is_either_given_or_refused_whatever_the_order_of_messages`, `silence_grows_however_often_the_guard_wakes_and_by_one_wait_if_it_was_stopped_too`.

**Cost.** With names, a look at the clock or two for each step. Not measured.
