//! Holding a session to the roles that it has set, and to what those may do now.

use rookery_runtime::format::Format;
use rookery_sql::{Session as _, kv_error};
use rookery_value::Result;

use crate::protocol::Work;
use crate::settings::{LOGIN, PINNED_ROLES};
use crate::work::Worker;

impl Worker<'_, '_, '_> {
    /// After the work of a session that may be another's than the owner's.
    pub async fn confirm_role(&mut self, work: &Work<'_>) -> Result<()> {
        self.sql().0.confirm_role().await?;
        if self.session.format() >= Format::EIGHT {
            self.pin_roles();
        }
        let leader = self.open.leader.clone();
        // A cursor keeps the privileges that it was opened with.
        if !matches!(work, Work::Execute(..) | Work::Open(..)) || leader.is_deposed() {
            return Ok(());
        }
        // In a split tenant, a change is acknowledged while it is only prepared here.
        match leader.await_schema().await {
            Err(rookery_kv::Error::LeaderMoved) => return Ok(()),
            awaited => awaited.map_err(kv_error)?,
        }
        if self.sql().0.may_have_lost_privileges(leader.schema_version()) {
            let mut present = leader.begin(None).map_err(kv_error)?;
            self.sql().0.confirm_privileges(&mut present).await?;
        }
        Ok(())
    }

    fn pin_roles(&mut self) {
        for (setting, pin) in PINNED_ROLES {
            let settings = self.session.settings();
            let unpinned = settings.explicit(setting).filter(|_| settings.explicit(pin).is_none());
            // A role that has logged in is known by its oid already.
            if let Some(name) = unpinned.map(str::to_owned)
                && (setting == "role" || settings.explicit(LOGIN).is_none())
                && let Ok(oid) = self.sql().0.role_named(&name)
            {
                self.session.effects.pin_role(pin, format!("{} {name}", oid.0));
            }
        }
    }
}
