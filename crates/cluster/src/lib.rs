//! Runs a node's replicas, and finds the leader of any partition.
