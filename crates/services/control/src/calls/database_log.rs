//! A database's log. Each node keeps that of the sessions which it took, under the database's login.

use std::time::Duration;

use rookery_runtime::format::Format;

use crate::api::{DatabaseEvent, DatabaseLog, DatabaseLogQuery, NodeName};
use crate::cells::CellRequest;
use crate::node::agent;
use crate::record::LoginKey;
use crate::{Control, Error, Result, Scope};

const PATIENCE: Duration = Duration::from_secs(5);

impl Control {
    pub async fn database_log(
        &self,
        scope: &Scope,
        name: &str,
        query: DatabaseLogQuery,
    ) -> Result<DatabaseLog> {
        if self.cluster.format() < Format::THIRTEEN {
            return Err(Error::Refused(
                "a database's log needs `rookery fleet upgrade` first".into(),
            ));
        }
        let login = self.current_in(scope, name).await?.login_key();
        // It asks every node, which any customer can have it do.
        let _turn = self.log_reading.lock().await;
        let (request, mut log) =
            (CellRequest::DatabaseLog(login, query.clone()), DatabaseLog::default());
        for (cell, answer) in self.agent.ask_cells(self.agent.cells(), &request, PATIENCE * 2).await
        {
            let contacts = || self.agent.contacts(cell).into_iter().map(|node| node.name).collect();
            let (events, silent): (Vec<_>, Vec<String>) =
                answer.unwrap_or_else(|_| (Vec::new(), contacts()));
            log.events.extend(events);
            log.not_heard.extend(silent.iter().map(|name| NodeName::from(name.as_str())));
        }
        query.select(&mut log.events);
        Ok(log)
    }

    /// With the nodes that did not answer.
    pub(crate) async fn database_log_here(
        &self,
        login: LoginKey,
        query: DatabaseLogQuery,
    ) -> (Vec<DatabaseEvent>, Vec<String>) {
        let (mut events, silent) =
            self.gather(&agent::Request::DatabaseLog(login, query.clone()), PATIENCE).await;
        query.select(&mut events);
        (events, silent)
    }
}
