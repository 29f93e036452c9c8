//! The clients of [`rookery_checker::depot`].

use std::time::Duration;

use rookery_checker::depot::{self, BUILDS, CHANGES, Change, LAWS, RECODE, REFUSALS, VISIT};
use tokio::time::sleep;

use crate::chaos::errors::{Error, Intent};
use crate::chaos::laws::{expect, only_number};
use crate::chaos::session::Session;

/// Often long enough for a leader to move while the transaction is open.
const PAUSES_MILLIS: [u64; 8] = [0, 0, 0, 0, 0, 30, 200, 1_200];
const BUILDER_REST: Duration = Duration::from_secs(2);

pub async fn improvise(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Write, REFUSALS).await?;
    session.begin().await?;
    let arguments = depot::arguments(|limit| session.below(limit));
    session.query(VISIT, &arguments).await?;
    for _ in 0..=session.below(2) {
        if session.one_in(4) {
            expect(session, RECODE, &arguments, 0).await?;
        }
        for Change { sql, rows } in session.pick(CHANGES) {
            let foretold = only_number(&session.query(rows, &arguments).await?);
            let told = session.execute(sql, &arguments).await?;
            if told != foretold {
                let what = format_args!("`{sql}` {arguments:?} counted {told:?}, not {foretold:?}");
                session.tenant.wrong(what);
            }
            session.tenant.logbook.count_effect("a command tag was checked");
            sleep(Duration::from_millis(session.pick(&PAUSES_MILLIS))).await;
        }
    }
    session.commit().await?;
    if session.one_in(4) {
        let law = session.pick(LAWS);
        session.intend(Intent::Read, &[]).await?;
        expect(session, law, &[], 0).await?;
    }
    Ok(())
}

pub async fn build(session: &mut Session) -> Result<(), Error> {
    sleep(BUILDER_REST).await;
    session.intend(Intent::Write, &[]).await?;
    let sql = session.pick(BUILDS);
    session.query(sql, &[]).await.map(|_| session.tenant.logbook.count_change("concurrent index"))
}

pub async fn audit(session: &mut Session) -> Result<(), Error> {
    session.intend(Intent::Read, &[]).await?;
    for law in LAWS {
        expect(session, law, &[], 0).await?;
    }
    Ok(())
}
