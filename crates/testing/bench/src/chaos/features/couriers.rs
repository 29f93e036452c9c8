//! The clients of [`rookery_checker::couriers`].

use std::time::Duration;

use rookery_checker::couriers::{NUMBER, Step, Trip};
use tokio::time::sleep;

use crate::chaos::errors::{Error, Intent};
use crate::chaos::laws::only_number;
use crate::chaos::session::Session;

pub async fn travel(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, &[]).await?;
    let number = only_number(&session.query(NUMBER, &[]).await?).expect("nextval gives a number");
    let Trip { arguments, steps, refusals } = Trip::new(number, |limit| session.below(limit));
    let (mut noted, mut is_in_block) = (0, false);
    for step in steps {
        if !is_in_block {
            session.intend(Intent::Write, refusals).await?;
        }
        match step {
            Step::Begin => session.begin().await.map(|()| is_in_block = true)?,
            Step::Commit => session.commit().await.map(|()| is_in_block = false)?,
            Step::PauseMillis(millis) => sleep(Duration::from_millis(millis)).await,
            Step::Run(sql, count) => {
                let told = session.execute(sql, &arguments).await?.unwrap_or(0) as u64;
                let due = count.due(told, &mut noted);
                if told != due {
                    let what = format_args!("`{sql}` {arguments:?} counted {told}, not {due}");
                    session.tenant.wrong(what);
                }
            }
        }
    }
    session.tenant.logbook.count_effect("a courier's trip was checked");
    Ok(())
}
