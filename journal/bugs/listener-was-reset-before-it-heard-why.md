# A listener that was cut off lost its connection before it heard why

**Found by.** `make siege`, which had been made to excuse it.

**How it showed.** Of some 270 listeners that were cut off for being far behind, 32 to 54 got a reset in place of 57P01.

**Cause.** The error stood behind megabytes of notifications in the kernel's buffers, and the socket was closed at once. The client's next query then reset the connection, and those buffers were dropped.

**Fix.** Such a session discards what its client sends until that hangs up, for 10 s at most. A node that stops, or ends the session for another reason, does not wait. A client that sends only later can still be reset.

**Test.** `a_listener_that_is_cut_off_is_not_reset_if_it_goes_on_sending`. The siege no longer excuses a lost connection.

**Cost.** A listener that is cut off and does not close its socket counts as a connection for 10 s more.
