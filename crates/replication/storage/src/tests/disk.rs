//! The simulated disk promises only to be slow enough, so no busy machine can fail these.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use super::{append, options, record};
use crate::{DiskSpec, Storage, StorageOptions, StoreBatch, StoreWrite};

fn time_on(disk: &str, work: impl FnOnce(&Storage)) -> Duration {
    let directory = tempfile::tempdir().unwrap();
    let options = StorageOptions { disk: disk.parse().unwrap(), ..options() };
    let storage = Storage::create(directory.path(), options).unwrap();
    let start = Instant::now();
    work(&storage);
    start.elapsed()
}

#[test]
fn a_spec_reads_back_as_it_is_printed_and_a_bad_one_is_named() {
    for text in ["fsync=2ms,iops=500,mib=100", "fsync=0.25ms", "fsync=0ms,mib=3"] {
        assert_eq!(text.parse::<DiskSpec>().unwrap().to_string(), text);
    }
    assert_eq!("mib=3, fsync=500us".parse::<DiskSpec>(), "fsync=0.0005s,mib=3".parse());
    for bad in ["", "fsync=2", "fsync=-1ms", "fsync=1e30s", "iops=0", "mib=x", "speed=1"] {
        let error = format!("mib=1,{bad}").parse::<DiskSpec>().unwrap_err();
        assert!(error.to_string().starts_with(&format!("`{bad}` is not")));
    }
}

#[test]
fn flushes_take_their_time_and_keep_to_their_cap() {
    let ten_writes = |storage: &Storage| {
        (0..10).for_each(|_| storage.log.write(vec![record(1, "r")]).unwrap());
    };
    assert!(time_on("fsync=20ms", ten_writes) >= Duration::from_millis(200));
    assert!(time_on("iops=50", ten_writes) >= Duration::from_millis(180));
}

#[test]
fn the_log_and_the_store_share_the_cap_on_bytes() {
    let mut mebibyte = vec![0; 1 << 20];
    StdRng::seed_from_u64(4).fill_bytes(&mut mebibyte);
    let taken = time_on("mib=4", |storage| {
        std::thread::scope(|scope| {
            scope.spawn(|| storage.log.write(vec![append(1, 1..2, &mebibyte)]).unwrap());
            let mut batch = StoreBatch::default();
            batch.push(StoreWrite::Put { key: b"a", value: &mebibyte });
            storage.store.write(batch).unwrap();
            storage.store.flush().unwrap();
        });
    });
    assert!(taken >= Duration::from_millis(500), "{taken:?}");
}
