//! A node's replicas as a state machine: consensus, sleep, recovery and snapshots.
