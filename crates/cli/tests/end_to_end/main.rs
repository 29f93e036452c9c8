//! The real binary, driven from outside. These are one test program so that it is linked once.

mod altering;
mod catalog;
mod clients;
mod commands;
mod cuts;
mod dumps;
mod faults;
mod founding;
mod harness;
mod machines;
mod moves;
mod packing;
mod protocol;
mod random;
mod reference;
mod script_client;
mod scripts;
mod security;
mod sessions;
mod shares;
mod spanning;
mod splits;
mod spread;
mod surrogates;
mod wire;
mod writing;
