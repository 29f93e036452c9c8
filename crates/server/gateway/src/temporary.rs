//! The schema of a session's temporary relations: its name, and its end.

use std::time::Duration;

use rookery_backend::protocol::{Arguments, Query, Work};
use rookery_backend::settings::Settings;
use rookery_backend::wire::{Formats, Preface};
use rookery_syntax::Class;
use rookery_value::{Result, SqlState};

use crate::outcome::Ending;
use crate::session::Session;
use crate::settings::Layers;
use crate::statements::command::Wanted;

/// How long a session that is over keeps trying to drop them.
const CLEANING_LIMIT: Duration = Duration::from_secs(60);
/// For so long it gives up a lock sooner than a reader of the catalog would give way, after which that could not write.
const TACT_LIMIT: Duration = Duration::from_secs(20);
const CLEANING_PAUSE: Duration = Duration::from_millis(100);

impl Session {
    /// Call it before a statement of this class goes to the leader.
    pub fn provide_for(&mut self, class: &Class) {
        let creates_there = || {
            let path = self.settings.current().explicit("search_path").unwrap_or_default();
            let first = path.split(',').next().unwrap_or_default();
            first.trim().trim_matches('"').eq_ignore_ascii_case("pg_temp")
        };
        if self.temporary_schema.is_none() && (*class == Class::CreateTemporary || creates_there())
        {
            let (node, boot) = (self.gateway.cluster.network().me().0, self.gateway.boot);
            let serial = self.gateway.env.random_u64();
            self.temporary_schema = Some(format!("pg_temp_{node:x}_{boot:x}_{serial:x}"));
        }
    }

    /// Unless it is the `last` of its transaction, it commits with what follows.
    pub async fn discard_temporary(&mut self, last: bool) -> Result<()> {
        if self.temporary_schema.is_none() {
            return Ok(());
        }
        let arguments = Arguments::Bound(Vec::new(), Formats::default());
        let query =
            Query { text: "DISCARD TEMP", declared: Default::default(), arguments, shape: None };
        let wanted = Wanted { formats: Formats::default(), preface: Preface::Nothing, limit: None };
        let work = Work::Execute(query, wanted.of(self.portals.new_id()));
        let is_alone = last && !self.block.is_shared() && !self.remote.is_begun();
        self.step(work, if is_alone { Ending::Commit } else { Ending::Stay }).await?;
        if is_alone {
            self.commit().await?;
            self.temporary_schema = None;
        }
        Ok(())
    }

    /// Once the client has gone, and its transaction with it.
    pub async fn clean_up(&mut self) {
        (self.has_parted, self.block) = (true, Default::default());
        let tactful = <Settings>::default().with("lock_timeout", Some("1ms"));
        self.settings = Layers::new(tactful.unwrap_or_default());
        let insists_at = self.gateway.env.now() + TACT_LIMIT;
        self.seat.signal.forget_cancel();
        self.statement_deadline = Some(self.gateway.env.now() + CLEANING_LIMIT);
        while let Err(error) = self.discard_temporary(true).await {
            self.remote.reset().await;
            if error.state == SqlState::DATABASE_DROPPED || self.watch().check().is_err() {
                return;
            }
            self.gateway.env.sleep(CLEANING_PAUSE).await;
            if self.gateway.env.now() >= insists_at {
                self.settings = Layers::new(Settings::default());
            }
        }
    }
}
