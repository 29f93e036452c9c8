//! The list of scripts that are skipped and of differences that are known. Its head has its format.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use regex::Regex;

use super::outcome::Kind;

#[derive(Default)]
pub struct Known {
    pub skipped: Vec<String>,
    differences: Vec<Difference>,
}

struct Difference {
    reason: String,
    kind: Kind,
    /// `None` for any.
    script: Option<String>,
    statement: Regex,
    line: String,
    is_met: AtomicBool,
}

impl Known {
    pub fn parse(text: &str) -> Result<Known> {
        let (mut known, mut reason) = (Known::default(), None);
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            if let Some(heading) = line.strip_prefix("== ") {
                reason = Some(heading);
            } else if let Some(scripts) = line.strip_prefix("skip ") {
                known.skipped.extend(scripts.split(' ').map(str::to_owned));
            } else if let [kind, script, pattern] = line.splitn(3, ' ').collect::<Vec<_>>()[..] {
                let kind = Kind::ALL.into_iter().find(|it| it.is_wrong() && it.name() == kind);
                known.differences.push(Difference {
                    reason: reason.with_context(|| format!("no heading above: {line}"))?.to_owned(),
                    kind: kind.with_context(|| format!("no such kind: {line}"))?,
                    script: (script != "*").then(|| script.to_owned()),
                    statement: Regex::new(&format!("(?i){pattern}"))?,
                    line: line.to_owned(),
                    is_met: AtomicBool::new(false),
                });
            } else {
                bail!("expected a kind, a script and a pattern: {line}");
            }
        }
        Ok(known)
    }

    pub fn reason(&self, kind: Kind, script: &str, sql: &str) -> Option<&str> {
        let sql = sql.split_whitespace().collect::<Vec<_>>().join(" ");
        let covers = |it: &&Difference| {
            it.kind == kind
                && it.script.as_ref().is_none_or(|it| it == script)
                && it.statement.is_match(&sql)
        };
        let difference = self.differences.iter().find(covers)?;
        difference.is_met.store(true, Relaxed);
        Some(&difference.reason)
    }

    /// The lines that have let nothing pass. Some are for an order of rows that comes only now and then.
    pub fn unmet(&self) -> Vec<String> {
        self.differences
            .iter()
            .filter(|it| !it.is_met.load(Relaxed))
            .map(|it| it.line.clone())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documentation_explains_every_known_difference() {
        let known = Known::parse(include_str!("../../../../../tests/regress/known.txt")).unwrap();
        let page = include_str!("../../../../../docs/compatibility.md");
        for Difference { reason, .. } in known.differences {
            assert!(page.contains(&format!("| {reason} |")), "{reason} is not explained");
        }
    }
}
