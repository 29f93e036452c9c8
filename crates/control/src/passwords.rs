//! Replacing a database's password without a moment in which its clients have none.
//!
//! A new password is added beside the old. Once the clients have it, the old is retired.

use crate::api::{CreatedDatabase, Database};
use crate::credentials::Password;
use crate::databases::{CHANGE_PATIENCE, summary};
use crate::directory::{self, Request};
use crate::{Control, Result, Scope, agent};

impl Control {
    /// When it returns, the new password works on every node that answers.
    pub async fn add_password(&self, scope: &Scope, name: &str) -> Result<CreatedDatabase> {
        let (env, record) = (self.cluster.env(), self.current_in(scope, name).await?);
        let password = Password::succeeding(&record.verifier, &**env);
        let text = password.text.clone();
        let verifier = env.offload(move || password.verifier()).await;
        let request = Request::AddPassword { name: name.to_owned(), id: record.id, verifier };
        directory::ask::<()>(&self.cluster, &request, CHANGE_PATIENCE).await?;
        self.tell_all(agent::Request::CatchUp).await;
        Ok(self.with_url(&record, &text))
    }

    /// All but the latest. Sessions that were opened with them end at their next message.
    pub async fn retire_passwords(&self, scope: &Scope, name: &str) -> Result<Database> {
        let record = self.current_in(scope, name).await?;
        let verifiers = record.former_verifiers.clone();
        let request = Request::RetirePasswords { name: name.to_owned(), id: record.id, verifiers };
        directory::ask::<()>(&self.cluster, &request, CHANGE_PATIENCE).await?;
        self.tell_all(agent::Request::CatchUp).await;
        Ok(summary(&record))
    }
}
