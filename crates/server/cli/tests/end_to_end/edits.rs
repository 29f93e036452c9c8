//! The lists of edits that `make regressions` and `make mutants` apply still fit the source.

use std::fs;

use crate::formats::root;

#[test]
fn every_edit_matches_exactly_one_line() {
    let mended =
        fs::read_dir(root().join("tests/mended-bugs")).unwrap().map(|it| it.unwrap().path());
    let lists = mended.filter(|it| it.extension().is_some_and(|it| it == "edits"));
    let (mut edits, mut stale) = (0, Vec::new());
    for list in lists.chain([root().join("crates/testing/sim/planted-bugs")]) {
        let (list, mut heading, mut source) =
            (fs::read_to_string(list).unwrap(), "", String::new());
        for line in list.lines() {
            match line.split_once(' ') {
                Some(("bug", rest)) => {
                    let file = root().join("crates").join(rest.rsplit(' ').next().unwrap());
                    (heading, source) = (line, fs::read_to_string(file).unwrap_or_default());
                }
                Some(("-", text)) => {
                    edits += 1;
                    if source.lines().filter(|it| it.contains(text.trim())).count() != 1 {
                        stale.push(format!("{heading}\n{line}\n"));
                    }
                }
                _ => {}
            }
        }
    }
    assert!(stale.is_empty() && edits > 400, "of {edits}, these do not:\n{}", stale.concat());
}
