//! The settings that a session begins with, which are also what RESET returns to.
//!
//! Those of its database and its role are in the catalog, so only the leader knows them. The owner's login asks for
//! them while the password is exchanged, and succeeds without a leader too.
//!
//! LOGIN-1. A session handles no message until it has them.

use std::collections::BTreeMap;
use std::time::Duration;

use rookery_backend::logins::{self, RoleLogin, SERVER_DATE_STYLE};
use rookery_backend::settings::{self, Settings};
use rookery_control::Tenant;
use rookery_runtime::format::Format;
use rookery_value::{Error, Result, SqlState};

use crate::Gateway;
use crate::outcome::RETRY_LIMIT;
use crate::session::Session;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What a startup message asks for.
pub struct Requested {
    user: String,
    /// In order, and in lower case.
    parameters: Vec<(String, String)>,
    pub replicates: bool,
}

impl Requested {
    pub fn new(user: String, mut parameters: BTreeMap<String, String>) -> Result<Requested> {
        let replicates = match parameters.remove("replication").as_deref() {
            None | Some("false" | "off" | "no" | "0") => false,
            Some("database") => true,
            Some(_) => {
                return Err(Error::unsupported("physical replication")
                    .with_hint("For logical replication, connect with replication=database."));
            }
        };
        // Our URLs have these, and drivers that do not know them pass them on.
        for name in ["connect_timeout", "keepalives_idle", "keepalives_interval"] {
            parameters.remove(name);
        }
        let options = parse_options(&parameters.remove("options").unwrap_or_default())?;
        let all = options.into_iter().chain(parameters);
        let parameters = all.map(|(name, value)| (name.to_ascii_lowercase(), value)).collect();
        Ok(Requested { user, parameters, replicates })
    }

    /// Over those that are stored for its `login`.
    pub fn settings(
        &self,
        tenant: &Tenant,
        login: Option<&RoleLogin>,
        in_force: Format,
    ) -> Result<Settings> {
        let mut all =
            Settings::<&str>::default().with("session_authorization", Some(&self.user))?;
        if let Some(login) = login.filter(|_| self.user != tenant.user) {
            all = all.with(settings::LOGIN, Some(&login.role.0.to_string()))?;
        }
        let stored = login.map_or(&[][..], |it| &it.settings);
        // As in PostgreSQL, a DateStyle that names only a style or an order takes the rest from the server's.
        if let Some((_, style)) = stored.iter().find(|it| it.0 == SERVER_DATE_STYLE) {
            all = all.with("datestyle", settings::check("datestyle", Some(style))?.as_deref())?;
        }
        let server = all.clone();
        for (name, value) in &self.parameters {
            if name == settings::IDEMPOTENCY_KEY {
                settings::check_idempotency_key(Some(value), false)?;
            }
            all = all.with(name, all.admit(name, Some(value))?.as_deref())?;
        }
        let applies = |name: &str| {
            name != SERVER_DATE_STYLE
                && !settings::is_transaction_mode(name)
                && self.parameters.iter().all(|it| it.0 != name)
        };
        let all =
            stored.iter().filter(|it| applies(&it.0)).try_fold(all, |all, (name, value)| {
                // Earlier releases stored values that this one would refuse.
                let shown = server.admit(name, Some(value)).ok().flatten();
                all.with(name, Some(shown.as_ref().unwrap_or(value)))
            })?;
        Ok(if in_force >= Format::TWELVE { all.as_initial() } else { all })
    }
}

/// The outer `None` means that no leader has answered.
pub async fn find_login(
    gateway: &Gateway,
    tenant: &Tenant,
    user: &str,
) -> Option<Option<RoleLogin>> {
    let hints = tenant.replicas.get(&tenant.home).map_or(&[][..], Vec::as_slice);
    logins::find(&gateway.cluster, tenant.account, (tenant.home, hints), user, &tenant.user).await
}

impl Session {
    /// LOGIN-1.
    #[inline]
    pub async fn settle(&mut self) -> Result<()> {
        if self.unsettled.is_some() { Box::pin(self.complete_settings()).await } else { Ok(()) }
    }

    /// After a login that no leader has answered in time. It waits for one as a statement would.
    async fn complete_settings(&mut self) -> Result<()> {
        self.share.budget().resume();
        self.start_watch();
        let (gateway, signal) = (self.gateway.clone(), self.seat.signal.clone());
        let (env, deadline) = (&*gateway.env, self.statement_deadline);
        let search = async {
            loop {
                self.remote.follow_tenant()?;
                let tenant = self.remote.last_tenant();
                if let Some(login) = find_login(&gateway, tenant, &tenant.user).await {
                    return Ok(login);
                } else if gateway.tenants.is_cut_off_from(tenant, tenant.home) {
                    return Err(self.remote.leaderless());
                }
                env.sleep(RETRY_PAUSE).await;
            }
        };
        let found = tokio::select! {
            biased;
            error = crate::watch::Watch { env, signal: &signal, deadline }.alarm() => return Err(error),
            found = env.timeout(RETRY_LIMIT, search) => found,
        };
        let mut login = found.unwrap_or_else(|_| Err(self.remote.leaderless()))?;
        // The message in hand is in the encoding that the client was told of.
        login.iter_mut().for_each(|it| it.settings.retain(|it| it.0 != "client_encoding"));
        let requested = self.unsettled.as_ref().expect("LOGIN-1");
        let (tenant, in_force) = (self.remote.last_tenant(), gateway.cluster.format());
        self.settings.begin_with(requested.settings(tenant, login.as_ref(), in_force)?);
        self.unsettled = None;
        Ok(())
    }
}

/// Reads `-c name=value` and `--name=value`. A backslash makes the next character plain.
fn parse_options(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = Vec::new();
    let mut word = String::new();
    let mut characters = options.chars().chain([' ']);
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if !character.is_ascii_whitespace() => word.push(character),
            _ if word.is_empty() || word == "-c" => {}
            _ => words.push(std::mem::take(&mut word)),
        }
    }
    let parse = |word: &String| {
        let assignment = word.strip_prefix("-c").or_else(|| word.strip_prefix("--"));
        let (name, value) = assignment.and_then(|text| text.split_once('=')).ok_or_else(|| {
            let message = format!("invalid command-line argument for server process: {word}");
            Error::new(SqlState::SYNTAX_ERROR, message)
        })?;
        Ok((name.replace('-', "_"), value.to_owned()))
    };
    words.iter().map(parse).collect()
}
