//! A database's URL, and the best form of it for each driver. `docs/connections.md` has the reasons.

use crate::Control;
use crate::api::{CreatedDatabase, Driver};
use crate::names::Host;
use crate::record::TenantRecord;

impl Driver {
    /// With which it gives up on a node that is silent.
    fn deadlines(self) -> &'static str {
        match self {
            Driver::Libpq => {
                "connect_timeout=2&keepalives_idle=3&keepalives_interval=1&tcp_user_timeout=4000"
            }
            // It would otherwise shun a host for ten seconds because one login was passed on.
            Driver::Jdbc => {
                "connectTimeout=1&sslResponseTimeout=1000&tcpKeepAlive=true&hostRecheckSeconds=0"
            }
            Driver::Pgx => "connect_timeout=2",
            Driver::Asyncpg => "",
        }
    }
}

impl Control {
    pub(crate) fn with_url(&self, record: &TenantRecord, password: &str) -> CreatedDatabase {
        let url = self.url(&format!("{}:{password}", record.user()), &record.name, Some(record));
        let urls = Driver::ALL.map(|it| (it, self.url_for(it, record, password))).into();
        CreatedDatabase { url, urls, database: super::summary(record) }
    }

    /// It has one host, since many drivers and most scripts can read no more.
    pub(crate) fn url(&self, login: &str, name: &str, record: Option<&TenantRecord>) -> String {
        let own = self.names.as_ref().zip(record).map(|(names, it)| names.authority(it, ""));
        // Some drivers take no option at all, so a URL that can do without any has none. For the choice of
        // these, and why `tcp_user_timeout` is not among them, see `journal/silent-nodes.md`.
        let options = match (self.urls_require_tls, &own) {
            (false, _) => "",
            (true, None) => "?sslmode=require",
            (true, Some(_)) => {
                "?sslmode=require&connect_timeout=10&keepalives_idle=5&keepalives_interval=1"
            }
        };
        let authority = own.as_ref().unwrap_or(&self.public_address);
        format!("postgres://{login}@{authority}/{name}{options}")
    }

    fn url_for(&self, driver: Driver, record: &TenantRecord, password: &str) -> String {
        let (user, name) = (record.user(), &record.name);
        // With one host, to give up early would only fail a login that could succeed.
        let (hosts, deadlines) = match &self.names {
            None => (self.public_address.clone(), ""),
            Some(names) => {
                let suffixes = Host::suffixes(driver != Driver::Asyncpg).into_iter();
                let hosts = Vec::from_iter(suffixes.map(|it| names.authority(record, it)));
                (hosts.join(","), driver.deadlines())
            }
        };
        let (start, login) = match driver {
            Driver::Jdbc => {
                ("jdbc:postgresql://".into(), format!("user={user}&password={password}"))
            }
            _ => (format!("postgres://{user}:{password}@"), String::new()),
        };
        let tls = if self.urls_require_tls { "sslmode=require" } else { "" };
        let options = [&login, tls, deadlines].into_iter().filter(|it| !it.is_empty());
        let options = String::from_iter(options.flat_map(|it| ["&", it])).replacen('&', "?", 1);
        format!("{start}{hosts}/{name}{options}")
    }
}
