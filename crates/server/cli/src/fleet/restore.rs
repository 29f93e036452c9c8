//! `rookery fleet restore`.

use anyhow::{Result, bail};
use rookery_control::api::{
    END_UNCHECKED, FleetRestore, OrderedRestore, RestoreFleet, STILL_READING,
};

use crate::backup::await_chore;
use crate::client::Client;
use crate::db::dropped;
use crate::output::{Output, progress_bar, table};

pub fn run(client: &Client, from: String, partial: bool) -> Result<Output> {
    let bar = progress_bar(format!("restoring from {from}"));
    let (mut order, mut all) = (RestoreFleet { from, after: None }, Vec::<OrderedRestore>::new());
    let mut used_until = None;
    loop {
        let answer =
            client.post_where(&format!("partial={partial}"), &["fleet", "restore"], &order);
        let FleetRestore { count, databases, used_until_unix_seconds } = match answer {
            Err(error) if error.to_string() == STILL_READING => continue,
            answer => answer?,
        };
        used_until = used_until.or(used_until_unix_seconds);
        let Some(last) = databases.last() else { break };
        order.after = Some(last.name.clone());
        bar.set_length(2 * count as u64);
        bar.inc(databases.len() as u64);
        all.extend(databases);
    }
    let unchecked = all.iter_mut().filter_map(|it| it.failure.take_if(|it| it == END_UNCHECKED));
    let is_unchecked = unchecked.count() > 0;
    for restore in all.iter_mut().filter(|it| it.failure.is_none()) {
        let database = await_chore(client, &restore.name)?;
        if database.restoring {
            dropped::purge(client, &restore.name, Some(database.id))?;
            restore.failure = database.failure;
        }
        bar.inc(1);
    }
    bar.finish_and_clear();
    let failures =
        Vec::from_iter(all.iter().filter_map(|it| Some([it.name.clone(), it.failure.clone()?])));
    if !failures.is_empty() {
        let count = failures.len();
        eprintln!("{}", table(["NOT RESTORED", "REASON"], failures));
        bail!(
            "{count} of {} databases were not restored; the same command tries those again, and with \
             --partial it restores those that lack commits as far as they can be",
            all.len()
        );
    }
    // That is so of every such archive, also of a whole one, which must restore as it always did.
    if is_unchecked {
        eprintln!("later commits and databases may be missing: {END_UNCHECKED}");
    }
    let mut text =
        format!("{} database(s) are back, with the users and passwords that they had", all.len());
    if let Some(seconds) = used_until {
        let time = jiff::Timestamp::from_second(seconds)?;
        text += &format!(
            "\nthat place was in use until about {time}; if the cluster ran for longer, its later commits are elsewhere"
        );
    }
    Ok(Output::new(&all, text))
}
