# A small dropped database was purged for room that it could not make

**Cause.** Young dropped databases had to hold no more on a node than was free there. While a disk had no room, for whatever reason and however briefly,
one byte was too much. On disks of 400 MB, a loop of drops and creations so lost an unrelated database of 1 MB. No release had this.

**Fix.** A lack of room counts only while those that may go early hold half a disk's reserve on that node (DROP-5). Nodes tell the directory what is free but not
how large their disks are, so the leader's own stands for all, which needs no new message. A share of the live data would not do: in that loop the 1 MB was most of it.
A young database above the threshold can still go in a passing lack of room.

**Test.** `no_dropped_database_is_purged_for_room_that_it_would_not_make`.
