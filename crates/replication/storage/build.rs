//! Compiles the few lines that RocksDB's C interface lacks, against the headers that it is built from.

const SOURCE: &str = "src/durable/store/bindings.cc";

fn main() {
    let bindings = std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    let headers = format!("{bindings}/rocksdb/include");
    let mut build = cc::Build::new();
    build.cpp(true).std("c++20").warnings(false).include(headers).file(SOURCE).compile("bindings");
    println!("cargo::rerun-if-changed={SOURCE}");
}
