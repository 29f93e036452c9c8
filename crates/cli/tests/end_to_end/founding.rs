//! `rookery node` and `rookery init`, as they are used on separate machines.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::thread;

use tempfile::TempDir;

use crate::harness::{Ports, eventually, refusal, rookery, sql, success};

struct Machines {
    dir: TempDir,
    ports: Ports,
}

/// Killed when it is dropped.
struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Machines {
    fn new() -> Machines {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("secret"), "correct horse battery staple\n").unwrap();
        fs::write(dir.path().join("wrong"), "incorrect horse battery staple\n").unwrap();
        Machines { dir, ports: Ports::claim() }
    }

    /// A node's SQL and API are on the two ports above its own.
    fn address(&self, index: u16, above: u16) -> String {
        format!("127.0.0.1:{}", self.ports.first + 3 * index + above)
    }

    fn command(&self, index: u16, words: &str) -> Command {
        let mut command = rookery(&format!("{words} --api http://{}", self.address(index, 2)));
        command.current_dir(self.dir.path());
        command
    }

    fn start(&self, index: u16, disk: &str) -> Node {
        let (own, all) =
            (self.address(index, 0), [0, 1, 2].map(|it| self.address(it, 0)).join(","));
        let words = format!(
            "node --data-dir {disk} --listen {own} --advertise {own} --join {all} \
             --secret-file secret --zone zone{index} --cores 2"
        );
        let node = Node(self.command(index, &words).stderr(Stdio::null()).spawn().unwrap());
        let token = success(&mut self.command(index, "token --secret-file secret"));
        let mut status = self.command(index, &format!("fleet status --token {token}"));
        eventually("the node's API", || status.output().unwrap().status.success().then_some(()));
        node
    }
}

#[test]
fn of_racing_inits_exactly_one_founds_the_cluster() {
    let machines = Machines::new();
    let _nodes = [0, 1, 2].map(|index| machines.start(index, &format!("disk{index}")));
    refusal(&mut machines.command(0, "init --secret-file wrong"), "not the secret");

    let outputs = thread::scope(|scope| {
        let inits = [0, 1, 2].map(|index| machines.command(index, "init --secret-file secret"));
        let racers = inits.map(|mut init| scope.spawn(move || init.output().unwrap()));
        racers.map(|racer| racer.join().unwrap())
    });
    let winners: Vec<_> = outputs.iter().filter(|output| output.status.success()).collect();
    assert_eq!(winners.len(), 1, "{outputs:?}");
    refusal(&mut machines.command(1, "init --secret-file secret"), "already initialized");

    let token = String::from_utf8_lossy(&winners[0].stdout);
    let create = format!("db create shop --size 1GB --tps 1 --token {token}");
    let url = success(&mut machines.command(2, &create));
    assert!(url.contains(&machines.address(2, 1)), "{url}");
    assert_eq!(sql(&url, "SELECT 1"), "1");
}

#[test]
fn nodes_with_empty_disks_found_nothing_while_one_that_remembers_is_away() {
    let machines = Machines::new();
    let nodes = [0, 1, 2].map(|index| machines.start(index, &format!("disk{index}")));
    success(&mut machines.command(0, "init --secret-file secret"));
    drop(nodes);

    let _blank = [0, 1].map(|index| machines.start(index, &format!("blank{index}")));
    refusal(&mut machines.command(0, "init --secret-file secret"), "cannot reach");
    let _old = machines.start(2, "disk2");
    refusal(&mut machines.command(0, "init --secret-file secret"), "already initialized");
}
