//! The metrics of the layers that the control plane knows nothing of, and what the shares measure by.

use std::sync::Arc;

use rookery_control::Gauge;

use crate::machine::{NodeGauges, RealMachine};
use crate::{Node, process};

pub fn add(node: &Node, machine: Arc<RealMachine>) {
    _ = machine.shares.set(Arc::downgrade(&node.shares));
    node.shares.connect(Box::new(NodeGauges(machine, Arc::downgrade(&node.cluster))));
    let add = |name, help, read| node.control.add_gauge(Gauge { name, help, read });
    let (gateway, shares) = (node.gateway.clone(), node.shares.clone());
    let memory_bytes = shares.resources().memory_bytes;
    let resident = || process::resident_bytes().map_or(f64::NAN, |bytes| bytes as f64);
    let memory = shares.memory().clone();
    let charged = move || memory.held_bytes() as f64;
    let rationed = move || u8::from(shares.is_rationed()).into();
    add("sessions", "Its clients' connections", Box::new(move || gateway.sessions() as f64));
    add("rationed", "Whether the greediest tenants are being held back", Box::new(rationed));
    add("memory_resident_bytes", "The memory that its process holds", Box::new(resident));
    add("memory_charged_bytes", "What of it is charged to tenants", Box::new(charged));
    add("memory_limit_bytes", "The memory that it may use", Box::new(move || memory_bytes as f64));
}
