//! Whether a split would give a tenant more cache than it has.
//!
//! What a node uses now does not tell. It seems to have room whenever its own tenant pauses, or until the leaders have
//! been spread, and the split outlasts both. So this counts the whole fleet's cache, less what the others come back for.
//! Amounts are in ceilings of the largest node. See `journal/lasting-rate.md`.

use rookery_packer::{Profile, Second};

use super::sizing::{Measures, STRAIN_AFTER_SPLIT, TRANSACTIONS_MIN};

/// A working set that will not fit anyway is split only for so many times the cache.
const GAIN_MIN: f32 = 2.0;

/// What another tenant's partition needs, if it is in use or has been busy in the past day. It gets one node's at most.
pub(super) fn claim(profile: &Profile, now: Second, ceiling_bytes: f32) -> f32 {
    let counts = profile.was_used_lately(now) || profile.peak(now).transactions >= TRANSACTIONS_MIN;
    let bytes = profile.working_set_bytes.min(profile.stored_bytes) * u64::from(counts);
    (bytes as f32 / ceiling_bytes).min(1.0)
}

/// `unclaimed` includes what the tenant has now. A few long queries are late, and miss, with any cache.
pub(super) fn is_worth_a_split(measures: &Measures, unclaimed: f32) -> bool {
    let has = measures.strain.min(measures.partitions as f32);
    measures.transactions >= TRANSACTIONS_MIN
        && unclaimed >= measures.strain.min(GAIN_MIN * has).max(has + STRAIN_AFTER_SPLIT)
}

#[cfg(test)]
mod tests {
    use rookery_packer::Load;

    use super::super::sizing::tests::tenant;
    use super::*;

    const CEILING_BYTES: f32 = 1e8;

    /// A neighbour whose working set is thrice a node's cache, so long after ten minutes at this rate.
    fn claim_after(transactions: f32, seconds: f64) -> f32 {
        let (mut profile, now) = (Profile::default(), Second(1e9));
        (profile.stored_bytes, profile.working_set_bytes) = (1 << 30, 3 * CEILING_BYTES as u64);
        profile.record(now, 600.0, Load { transactions, ..Load::default() });
        claim(&profile, Second(now.0 + seconds), CEILING_BYTES)
    }

    #[test]
    fn tenants_that_each_outgrow_a_node_are_not_split_into_each_others_pauses() {
        let is_split = |nodes: f32, pause_seconds| {
            is_worth_a_split(&tenant(1, 3.0, 0.0), nodes - 2.0 * claim_after(400.0, pause_seconds))
        };
        assert_eq!([0.0, 30.0, 3600.0].map(|pause| is_split(3.0, pause)), [false; 3]);
        assert!(is_split(4.0, 0.0), "a node is to spare");
        assert!(is_split(3.0, 2.0 * 24.0 * 3600.0), "the others have gone");
        assert_eq!([0.0, 3600.0].map(|pause| claim_after(0.5, pause)), [1.0, 0.0]);
    }

    #[test]
    fn a_working_set_is_split_only_to_fit_or_for_twice_the_cache() {
        let least = |partitions, strain| {
            let measures = tenant(partitions, strain, 0.0);
            (0..100).find(|&tenths| is_worth_a_split(&measures, tenths as f32 / 10.0))
        };
        assert_eq!([1.0, 1.5, 9.0].map(|strain| least(1, strain)), [14, 15, 20].map(Some));
        assert_eq!(least(3, 9.0), Some(60));
        assert!(!is_worth_a_split(&Measures { transactions: 0.3, ..tenant(1, 3.0, 0.0) }, 12.0));
    }
}
