//! Budgets, on the real allocator.

#![allow(clippy::disallowed_methods, reason = "it is no protocol code (R7)")]

use std::alloc::System;
use std::hint::black_box;
use std::sync::Arc;
use std::thread;

use rookery_budget::{
    Allocator, Budget, Lazy, NodeMemory, Stop, check, checkpoint, interruptible, uncharged,
};

#[global_allocator]
static ALLOCATOR: Allocator<System> = Allocator(System);

const MIB: usize = 1 << 20;

fn open(node: &Arc<NodeMemory>, tenant: u64) -> Budget {
    let budget = Budget::open(&node.tenant(tenant));
    // A thread allocates a little when it first works for a budget.
    budget.charge(|| ());
    budget
}

fn block(bytes: usize) -> Vec<u8> {
    black_box(Vec::with_capacity(bytes))
}

/// Allocates until it is stopped, and says how many mebibytes it had by then.
fn grab(budget: &Budget, held: &mut Vec<Vec<u8>>) -> usize {
    let grow = || {
        while held.len() < 1000 {
            held.push(block(MIB));
            checkpoint();
        }
    };
    assert!(matches!(budget.charge(|| interruptible(grow)), Err(Stop::OutOfMemory { .. })));
    held.len()
}

#[test]
fn a_block_counts_until_it_is_freed_by_whichever_thread() {
    let node = NodeMemory::new(1 << 30);
    let (budget, foreign) = (open(&node, 1), block(5 * MIB));
    let (kept, shared) = budget.charge(|| {
        drop(foreign);
        (block(3 * MIB), uncharged(|| block(MIB)))
    });
    assert_eq!(budget.held_bytes(), 3 * MIB as u64);
    drop(budget);
    assert_eq!(node.tenant(1).held_bytes(), 3 * MIB as u64);
    thread::spawn(|| drop((kept, shared))).join().unwrap();
    assert_eq!(node.held_bytes(), 0);
}

#[test]
fn blocks_of_any_size_and_alignment_keep_their_bytes_as_they_change_owners() {
    #[derive(Clone, Copy, PartialEq)]
    #[repr(align(64))]
    struct Line(u8);
    fn pass_around<T: Copy + PartialEq>(item: T) {
        let node = NodeMemory::new(1 << 30);
        let owners = [None, Some(open(&node, 1)), Some(open(&node, 2)), None];
        let mut items = Vec::new();
        for (length, owner) in [1, 2, 3, 40, 7, 5000, 1, 9].into_iter().zip(owners.iter().cycle()) {
            let mut resize = || {
                items.resize(length, item);
                items.shrink_to_fit();
            };
            match owner {
                Some(owner) => {
                    owner.charge(resize);
                    assert_eq!(owner.held_bytes(), size_of_val(&items[..]) as u64);
                }
                None => resize(),
            }
            assert!(items.as_ptr().is_aligned() && items.iter().all(|it| *it == item));
        }
        drop(items);
        assert!(owners.iter().flatten().all(|owner| owner.held_bytes() == 0));
    }
    pass_around(7_u8);
    pass_around(u64::MAX);
    pass_around(u128::MAX);
    pass_around(Line(7));
}

#[test]
fn each_glutton_leaves_room_for_the_next_and_its_small_work_goes_on() {
    let node = NodeMemory::new(256 * MIB as u64);
    let mut held = [(); 3].map(|()| Vec::with_capacity(1000));
    assert_eq!(grab(&open(&node, 1), &mut held[0]), 225);
    assert_eq!(grab(&open(&node, 2), &mut held[1]), 28);
    assert_eq!(grab(&open(&node, 3), &mut held[2]), 17);
    open(&node, 1).charge(|| assert_eq!((block(MIB / 2), check()).1, Ok(())));
}

#[test]
fn the_least_shares_of_many_tenants_add_up_to_no_more_than_the_capacity() {
    let node = NodeMemory::new(400 * MIB as u64);
    let (mut growing, mut held) = (Vec::from_iter((0..40).map(|it| open(&node, it))), Vec::new());
    while !growing.is_empty() {
        growing.retain(|budget| {
            let more = budget.charge(|| Some(block(MIB)).filter(|_| check().is_ok()));
            more.map(|it| held.push(it)).is_some()
        });
    }
    assert!((350..=400).contains(&(node.held_bytes() >> 20)), "{}", node.held_bytes());
}

#[test]
fn the_largest_of_the_largest_tenant_is_evicted_and_no_more_than_needed() {
    let node = NodeMemory::new(100 * MIB as u64);
    let sizes = [(1, 40), (2, 30), (2, 25), (2, 20)];
    let held = sizes.map(|(tenant, mebibytes)| {
        let budget = open(&node, tenant);
        (budget.charge(|| block(mebibytes * MIB)), budget)
    });
    node.evict_excess();
    node.evict_excess();
    assert_eq!(held.each_ref().map(|it| it.1.is_evicted()), [false, true, false, false]);
}

#[test]
fn a_session_whose_transaction_was_refused_may_still_grow_a_little() {
    let node = NodeMemory::new(100 * MIB as u64);
    let (session, transaction) = (open(&node, 1), open(&node, 1));
    let _statements = session.charge(|| block(2 * MIB));
    let mut cursors = Vec::new();
    grab(&transaction, &mut cursors);
    session.note_refusal();
    session.charge(|| {
        let _rollback = block(40 << 10);
        assert_eq!(check(), Ok(()));
        let _more = block(40 << 10);
        assert!(matches!(check(), Err(Stop::OutOfMemory { .. })));
    });
}

#[test]
fn one_that_is_about_to_be_refused_is_not_evicted() {
    let node = NodeMemory::new(100 * MIB as u64);
    let budget = open(&node, 1);
    budget.charge(|| {
        let _held = block(110 * MIB);
        thread::scope(|scope| drop(scope.spawn(|| node.evict_excess())));
        assert!(matches!(check(), Err(Stop::OutOfMemory { .. })));
    });
}

#[test]
fn only_interruptible_work_is_unwound_and_never_a_static_that_it_builds() {
    static TABLE: Lazy<u8> = Lazy::new(|| (checkpoint(), 7).1);
    let budget = open(&NodeMemory::new(1 << 30), 1);
    budget.cancel();
    budget.charge(|| {
        checkpoint();
        assert_eq!(interruptible(|| *TABLE), Ok(7));
        assert_eq!(interruptible(checkpoint), Err(Stop::Cancelled));
        budget.resume();
        assert_eq!(interruptible(checkpoint), Ok(()));
    });
}

#[test]
fn recursion_is_stopped_before_the_stack_ends() {
    fn descend(depth: u64) -> u64 {
        checkpoint();
        if depth == u64::MAX { 0 } else { black_box(descend(depth + 1)) + 1 }
    }
    let worker = thread::Builder::new().stack_size(8 * MIB).spawn(|| interruptible(|| descend(0)));
    assert_eq!(worker.unwrap().join().unwrap(), Err(Stop::TooDeep));
}
