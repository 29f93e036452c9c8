//! Nodes started one by one with `rookery node`, as on separate machines.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use tempfile::TempDir;

use crate::harness::{Ports, eventually, rookery, success};

pub struct Machines {
    pub dir: TempDir,
    ports: Ports,
}

/// Killed when it is dropped.
pub struct Node(pub Child);

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Machines {
    pub fn new() -> Machines {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("secret"), "correct horse battery staple\n").unwrap();
        fs::write(dir.path().join("wrong"), "incorrect horse battery staple\n").unwrap();
        Machines { dir, ports: Ports::claim() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// A node's SQL and API are on the two ports above its own.
    pub fn address(&self, index: u16, above: u16) -> String {
        format!("127.0.0.1:{}", self.ports.first + 3 * index + above)
    }

    /// `rookery` with these words, aimed at one node.
    pub fn command(&self, index: u16, words: &str) -> Command {
        let mut command = rookery(words);
        command.env("ROOKERY_API", format!("http://{}", self.address(index, 2)));
        command.current_dir(self.dir.path());
        command
    }

    /// The same, with the token of the secret that `secret` now holds.
    pub fn operator(&self, index: u16, words: &str) -> Command {
        let mut command = self.command(index, words);
        command.env("ROOKERY_TOKEN", self.token());
        command
    }

    pub fn token(&self) -> String {
        success(&mut self.command(0, "token --secret-file secret"))
    }

    /// One of three.
    pub fn start(&self, index: u16, disk: &str) -> Node {
        let (own, all) =
            (self.address(index, 0), [0, 1, 2].map(|it| self.address(it, 0)).join(","));
        self.start_with(
            index,
            &format!("--data-dir {disk} --advertise {own} --join {all} --secret-file secret"),
        )
    }

    /// Its log is the file `logINDEX`.
    pub fn start_with(&self, index: u16, options: &str) -> Node {
        let own = self.address(index, 0);
        let words = format!("node --listen {own} --zone zone{index} --cores 2 {options}");
        let log = File::options().append(true).create(true).open(self.path(&format!("log{index}")));
        let mut command = self.command(index, &words);
        let node = Node(command.env("ROOKERY_LOG", "debug").stderr(log.unwrap()).spawn().unwrap());
        let mut status = self.operator(index, "fleet status");
        eventually("the node's API", || status.output().unwrap().status.success().then_some(()));
        node
    }

    /// A whole cluster of one node, and the URL of its database `shop`.
    pub fn start_alone(&self, options: &str) -> (Node, String) {
        let node = self.start_with(
            0,
            &format!("--data-dir disk --advertise 127.0.0.1 --secret-file secret {options}"),
        );
        success(&mut self.command(0, "init --secret-file secret"));
        (node, success(&mut self.operator(0, "db create shop --size 1GB --tps 10")))
    }
}
