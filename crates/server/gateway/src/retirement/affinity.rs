//! Whether a split tenant's session keeps to the rows of one node: a majority vote that needs three in four.

use rookery_runtime::NodeId;

/// Even between two nodes, chance gets a session this far only once in millions of transactions.
const LEAD_MIN: u32 = 24;
const LEAD_MAX: u32 = 48;
const DISSENT: u32 = 3;

#[derive(Default)]
pub struct Affinity {
    favourite: Option<NodeId>,
    lead: u32,
}

impl Affinity {
    /// For a transaction whose first row was at `node`.
    pub fn note(&mut self, node: NodeId) {
        if self.lead == 0 {
            self.favourite = Some(node);
        }
        self.lead = match self.favourite == Some(node) {
            true => (self.lead + 1).min(LEAD_MAX),
            false => self.lead.saturating_sub(DISSENT),
        };
    }

    pub fn node(&self) -> Option<NodeId> {
        self.favourite.filter(|_| self.lead >= LEAD_MIN)
    }
}
