//! Running as a role other than the session's: in a function that is SECURITY DEFINER, in a foreign key's action, and in a
//! *restricted* operation, which builds an index or fills a materialized view as its owner.
//!
//! ROLE-4. Meanwhile `current_user` and `"$user"` are that role, and nothing can set another.
//! ROLE-5. A restricted operation leaves nothing behind that its caller would run or be misled by: no setting, no temporary object and no
//!         deferred trigger.

use std::any::Any;
use std::sync::Arc;

use rookery_function::Effort;
use rookery_value::{Result, Settings, Timestamp};

use crate::Context;
use crate::catalog::{Oid, Roles};
use crate::role::denied;

#[derive(Clone)]
pub struct AssumedRole {
    role: Oid,
    is_restricted: bool,
    search_path: Arc<[String]>,
    /// The session's own path, when that one was made.
    basis: Arc<[String]>,
}

/// What [`Context::resume`] goes back to.
#[derive(Default)]
#[must_use]
pub(crate) struct FormerRole {
    assumed: Option<AssumedRole>,
    settings: Option<Box<dyn Any + Send>>,
}

/// A context that has assumed a role until this is dropped.
pub(crate) struct Acting<'a, 'c> {
    pub context: &'a mut Context<'c>,
    former: FormerRole,
}

impl Drop for Acting<'_, '_> {
    fn drop(&mut self) {
        self.context.resume(std::mem::take(&mut self.former));
    }
}

impl<'c> Context<'c> {
    pub(crate) fn as_owner_of(&mut self, object: Oid) -> Acting<'_, 'c> {
        let assumed = self.assume_role(self.catalog().owner(object), false);
        Acting { context: self, former: FormerRole { assumed, settings: None } }
    }

    pub(crate) fn restricted_to(&mut self, role: Oid) -> Acting<'_, 'c> {
        Acting { former: self.restrict_to(role), context: self }
    }

    pub(crate) fn restrict_to(&mut self, role: Oid) -> FormerRole {
        let settings = Some(self.session.save_settings());
        FormerRole { settings, assumed: self.assume_role(role, true) }
    }

    pub(crate) fn resume(&mut self, FormerRole { assumed, settings }: FormerRole) {
        if let Some(settings) = settings {
            self.change_settings(|it| it.restore_settings(settings));
        }
        self.state.nesting.assumed = assumed;
        self.follow_search_path();
    }

    /// It lasts until the call that is running is left. Returns the former one.
    pub(crate) fn assume_role(&mut self, role: Oid, restricts: bool) -> Option<AssumedRole> {
        let name = self.role_name(role).filter(|_| role != Roles::OWNER);
        let assumed = AssumedRole {
            role,
            is_restricted: restricts || self.is_restricted(),
            search_path: self.session.search_path_of(name),
            basis: self.session.search_path().clone(),
        };
        self.state.nesting.assumed.replace(assumed)
    }

    #[inline]
    pub(crate) fn assumed_role(&self) -> Option<Oid> {
        self.state.nesting.assumed.as_ref().map(|it| it.role)
    }

    fn is_restricted(&self) -> bool {
        self.state.nesting.assumed.as_ref().is_some_and(|it| it.is_restricted)
    }

    /// ROLE-5.
    pub(crate) fn refuse_if_restricted(&self, action: &str) -> Result<()> {
        match self.is_restricted() {
            true => Err(denied(format!("cannot {action} within security-restricted operation"))),
            false => Ok(()),
        }
    }

    #[inline]
    pub(crate) fn search_path(&self) -> &Arc<[String]> {
        match &self.state.nesting.assumed {
            Some(assumed) => &assumed.search_path,
            None => self.session.search_path(),
        }
    }

    /// Call it when the settings may have changed.
    pub(crate) fn follow_search_path(&mut self) {
        if let Some(AssumedRole { role, basis, .. }) = &self.state.nesting.assumed
            && !Arc::ptr_eq(basis, self.session.search_path())
        {
            self.assume_role(*role, false);
        }
    }
}

impl Context<'_> {
    /// For a function's SET clause, whose effect ends with the call, and for any other change.
    pub(crate) fn change_setting(
        &mut self,
        name: &str,
        value: Option<&str>,
        local: bool,
    ) -> Result<String> {
        if self.assumed_role().is_some() && matches!(name, "role" | "session_authorization") {
            let action = format!("set parameter \"{name}\"");
            self.refuse_if_restricted(&action)?;
            return Err(denied(format!("cannot {action} within security-definer function")));
        }
        let shown = self.change_settings(|it| it.set_setting(name, value, local))?;
        self.follow_role_name();
        self.follow_search_path();
        Ok(shown)
    }
}

/// The session, behind ROLE-4.
impl rookery_function::Context for Context<'_> {
    fn set_setting(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<String> {
        self.session.refuse_if_reading_ahead()?;
        self.change_setting(name, value, local)
    }

    fn tree_beneath(&self, relation: u32) -> Vec<rookery_function::TreeMember> {
        self.partition_tree(relation)
    }

    fn grants_in(&self, item: &str) -> Result<Vec<rookery_value::Value>> {
        crate::system::explode(self, item)
    }

    fn published_tables(&self, publication: &str) -> Result<Vec<u32>> {
        self.tables_of_publication(publication)
    }

    fn ancestors_of(&self, relation: u32) -> Vec<u32> {
        self.partition_ancestors(relation)
    }

    fn settings(&self) -> &Settings {
        self.session.settings()
    }

    fn effort(&mut self) -> &mut Effort {
        self.session.effort()
    }

    fn statement_start(&self) -> Timestamp {
        self.session.statement_start()
    }

    fn wall_clock(&self) -> Timestamp {
        self.session.wall_clock()
    }

    fn latest_tick(&mut self) -> Option<&mut i64> {
        self.session.latest_tick()
    }

    fn fill_random(&mut self, bytes: &mut [u8]) {
        self.session.fill_random(bytes);
    }

    fn database(&self) -> &str {
        self.session.database()
    }

    fn user(&self) -> &str {
        self.session.user()
    }

    fn backend_pid(&self) -> i32 {
        self.session.backend_pid()
    }

    fn setting(&self, name: &str) -> Option<String> {
        self.state.has_asked_for_setting.store(true, std::sync::atomic::Ordering::Relaxed);
        self.session.setting(name)
    }
}
