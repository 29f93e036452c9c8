//! Replacing a database's password without a moment in which its clients have none.
//!
//! A new password is added beside the old. Once the clients have it, the old is retired.

use rookery_layout::Quota;
use rookery_transaction::Revocations;

use super::databases::{check_name, summary};
use crate::api::{CreatedDatabase, Database};
use crate::credentials::{Password, password_id};
use crate::directory::{NewTenant, Request};
use crate::node::agent;
use crate::{Control, Error, Result, Scope};

impl Control {
    /// Nobody can log in to it until a password is added. That spares the hashing, which is a third
    /// of what a creation costs.
    pub async fn create_without_password(&self, name: &str, quota: Quota) -> Result<Database> {
        check_name("database", name)?;
        let verifier = Default::default();
        let request = Request::Create(NewTenant {
            name: name.to_owned(),
            customer: None,
            quota,
            verifier,
            restore: None,
            check: None,
        });
        Ok(summary(&self.create_somewhere(name, &request).await?.1))
    }

    /// When it returns, the new password works on every node that answers.
    pub async fn add_password(&self, scope: &Scope, name: &str) -> Result<CreatedDatabase> {
        let (env, record) = (self.cluster.env(), self.current_in(scope, name).await?);
        let password = Password::succeeding(&record.verifier, &**env);
        let text = password.text.clone();
        let verifier = env.offload(move || password.verifier()).await;
        let request = Request::AddPassword { name: name.to_owned(), id: record.id, verifier };
        self.order::<()>(&request).await?;
        self.tell_all(agent::Request::CatchUp).await;
        Ok(self.with_url(&record, &text))
    }

    /// All but the latest. The sessions that were opened with them end.
    pub async fn retire_passwords(&self, scope: &Scope, name: &str) -> Result<Database> {
        let record = self.current_in(scope, name).await?;
        let verifiers = Vec::from_iter(record.former_passwords().cloned());
        if record.migration.is_some() {
            return Err(Error::busy(name));
        }
        // The partitions come first. If they fail, the directory still knows what a repeat is to retire.
        self.vouch_for(&record).await?;
        let retired = verifiers.iter().map(|it| password_id(&it.to_string())).collect();
        self.withdrawer().withdraw(&record, Revocations { retired, ..Default::default() }).await?;
        let request = Request::RetirePasswords { name: name.to_owned(), id: record.id, verifiers };
        self.order::<()>(&request).await?;
        self.tell_all(agent::Request::CatchUp).await;
        Ok(summary(&record))
    }
}
