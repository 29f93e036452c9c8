//! From a connection's first byte to an authenticated client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use futures::FutureExt;
use futures::future::{maybe_done, poll_fn};
use pgwire::messages::startup::{
    Authentication, NegotiateProtocolVersion, SASLInitialResponse, Startup,
};
use rookery_admission::{RequestKind, SessionShare};
use rookery_auth::{Certificate, Origin, PreAuthSlot, Purpose};
use rookery_backend::logins::{self, RoleLogin};
use rookery_backend::rights::{Login, Roles};
use rookery_backend::settings::Settings;
use rookery_budget::prefetch::Recording;
use rookery_control::api::EventKind;
use rookery_control::{Reception, Tenant};
use rookery_transaction::Revocation;
use rookery_value::{Error, Result, SqlState};
use tokio_rustls::TlsAcceptor;

use crate::Gateway;
use crate::authentication::initial_settings::{Requested, find_login};
use crate::authentication::login::{Credentials, ask_home};
use crate::authentication::scram::{self, Refusal, Verifier};
use crate::monitoring::events::Visitor;
use crate::registry::Registration;
use crate::retirement::Membership;
use crate::wire::client::{Client, violation};
use crate::wire::message::{self, Output};

const CANCEL_REQUEST: u32 = 80_877_102;
const SSL_REQUEST: u32 = 80_877_103;
const GSSENC_REQUEST: u32 = 80_877_104;
const PROTOCOL_3_0: i32 = 3 << 16;
/// So long the owner's login waits for a leader, once the password has been exchanged.
const LEADER_PATIENCE: Duration = Duration::from_millis(500);

pub struct Admission {
    pub tenant: Tenant,
    pub settings: Settings,
    /// If those of the database are yet to be added.
    pub unsettled: Option<Box<Requested>>,
    pub seat: Registration,
    pub share: SessionShare,
    pub pool: Option<Membership>,
    pub visitor: Box<Visitor>,
}

/// `None` if the connection is over, because it was refused or was only a cancel request.
pub async fn host(
    gateway: &Gateway,
    mut client: Client,
    origin: Origin,
) -> Option<(Client, Admission)> {
    let visit = gateway.preauth.enter(origin.address);
    let stranger = Unauthenticated { gateway, origin, visit: &visit, tls: None, server_name: None };
    let Some(admission) = visit.host_at_once(stranger.admit(&mut client)).await else {
        let error = Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients are logging in");
        client.part(&*gateway.env, Some(error.with_hint("Try again, or use a pool."))).await;
        return None;
    };
    Some((client, admission?))
}

/// Puts the client under TLS, and returns the host that it named. One that began with its handshake must have named
/// the protocol there, so that no client of another is led here.
async fn shake_hands(
    client: &mut Client,
    certificate: &Certificate,
    is_direct: bool,
) -> Option<Option<String>> {
    let (tls, mut made) = (TlsAcceptor::from(certificate.sql_server.clone()), Recording::default());
    let mut handshake =
        tls.accept(if is_direct { client.rewind() } else { client.take_stream()? });
    let stream = poll_fn(|context| made.during(|| handshake.poll_unpin(context))).await.ok()?;
    (!is_direct || stream.get_ref().1.alpn_protocol().is_some()).then_some(())?;
    let server_name = stream.get_ref().1.server_name().map(String::from);
    *client = Client::secured(Box::new(stream), &made);
    Some(server_name)
}

struct Unauthenticated<'a> {
    gateway: &'a Gateway,
    origin: Origin,
    visit: &'a PreAuthSlot,
    /// What it was shown, if it has asked for TLS.
    tls: Option<Arc<Certificate>>,
    /// The host that it named in its TLS handshake.
    server_name: Option<String>,
}

impl Unauthenticated<'_> {
    async fn admit(mut self, client: &mut Client) -> Option<Admission> {
        let (gateway, is_direct) = (self.gateway, client.begins_with_tls().await);
        let (mut asked_tls, mut asked_gss) = (is_direct, is_direct);
        if is_direct {
            self.take_turn(Purpose::Handshake).await;
            let certificate = self.tls.insert(gateway.tls.as_ref()?.borrow().clone());
            self.server_name = Box::pin(shake_hands(client, certificate, true)).await?;
        }
        let refusal = loop {
            let mut packet = match client.opening().await {
                Ok(packet) => packet,
                Err(error) => {
                    self.visit.await_turn().await;
                    break Some(error);
                }
            };
            self.take_turn(self.purpose(&packet)).await;
            match (&packet[..]).get_u32() {
                SSL_REQUEST if !std::mem::replace(&mut asked_tls, true) => {
                    self.tls = gateway.tls.as_ref().map(|latest| latest.borrow().clone());
                    client.output.put_u8(if self.tls.is_some() { b'S' } else { b'N' });
                    client.flush().await.ok()?;
                    if let Some(certificate) = &self.tls {
                        self.server_name = shake_hands(client, certificate, false).await?;
                    }
                }
                GSSENC_REQUEST if !std::mem::replace(&mut asked_gss, true) => {
                    client.output.put_u8(b'N');
                    client.flush().await.ok()?;
                }
                // Needs no TLS, since libpq before version 17 never uses it for these.
                CANCEL_REQUEST => {
                    packet.advance(4);
                    let (pid, secret) = (packet.try_get_i32().ok()?, packet.try_get_i32().ok()?);
                    if gateway.registry.cancel(&gateway.tenants, pid, secret).await {
                        self.visit.welcome();
                    }
                    break None;
                }
                _ => match self.start(client, packet).await {
                    Ok(admission) => return Some(admission),
                    Err(error) => break Some(self.explain(error).await),
                },
            }
        };
        client.part(&*gateway.env, refusal).await;
        None
    }

    async fn take_turn(&self, purpose: Purpose) {
        self.visit.declare(purpose);
        self.visit.take_turn().await;
        self.gateway.env.defer().await;
    }

    fn purpose(&self, packet: &BytesMut) -> Purpose {
        if matches!((&packet[..]).get_u32(), SSL_REQUEST | GSSENC_REQUEST) {
            return Purpose::Handshake;
        }
        let words = Vec::from_iter(packet[4..].split(|&byte| byte == 0));
        let named = |key: &str| words.chunks_exact(2).rfind(|pair| pair[0] == key.as_bytes());
        let name = named("database").or(named("user")).and_then(|it| str::from_utf8(it[1]).ok());
        let tenant = name.and_then(|name| self.gateway.tenants.get(name));
        tenant.map_or(Purpose::Other, |tenant| Purpose::Database(tenant.account.tenant.0))
    }

    async fn start(&self, client: &mut Client, packet: BytesMut) -> Result<Admission> {
        let gateway = self.gateway;
        let mut parameters = negotiate(client, packet)?;
        if self.origin.needs_tls && self.tls.is_none() {
            let message = "this server takes no connections without TLS from your address";
            return Err(Error::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
                .with_hint("Connect with sslmode=require, or see the node's --plain-sql."));
        }
        let user = parameters.remove("user").filter(|user| !user.is_empty()).ok_or_else(|| {
            let message = "no PostgreSQL user name specified in startup packet";
            Error::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
        })?;
        let database = parameters.remove("database").filter(|name| !name.is_empty());
        let database = database.unwrap_or_else(|| user.clone());
        let _arriving = Box::pin(self.pass_on_or_take(&database)).await?;
        let tenant = find(gateway, &database, &user).await?;
        let mut visitor = Visitor::new(&tenant, self.origin.address);
        let application = parameters.get("application_name").cloned().unwrap_or_default();
        let outcome = Box::pin(self.log_in(client, (tenant, user), parameters, &mut visitor)).await;
        match &outcome {
            Ok(_) => visitor.log(gateway, EventKind::Login, &application),
            // A client may leave when it is asked for a password, to ask its user.
            Err(error) if error.state == SqlState::CONNECTION_FAILURE => {}
            // Its message has the user's name.
            Err(error) if error.state == SqlState::INVALID_PASSWORD => {
                visitor.log(gateway, EventKind::FailedLogin, "password authentication failed");
            }
            Err(error) => visitor.log(gateway, EventKind::FailedLogin, &error.message),
        }
        outcome
    }

    async fn log_in(
        &self,
        client: &mut Client,
        (tenant, user): (Tenant, String),
        parameters: BTreeMap<String, String>,
        visitor: &mut Visitor,
    ) -> Result<Admission> {
        let gateway = self.gateway;
        self.check_address(&tenant)?;
        let is_owner = user == tenant.user && !tenant.is_suspended;
        let mut owners_login = Box::pin(maybe_done(async {
            if is_owner { find_login(gateway, &tenant, &user).await } else { Some(None) }
        }));
        let binding = self.tls.as_ref().and_then(|certificate| certificate.binding.as_deref());
        let role = Box::pin(find_role(gateway, &tenant, &user)).await?;
        // Any other name may be a password in the wrong place.
        if role.is_some() || user == tenant.user {
            visitor.user.clone_from(&user);
        }
        let known = match &role {
            Some(role) => std::slice::from_ref(&role.verifier),
            None if user == tenant.user => &tenant.verifiers[..],
            None => &[decoy(&tenant, &user)],
        };
        let exchange = authenticate(gateway, client, known, &user, binding);
        let verifier = beside(exchange, &mut owners_login).await?;
        role.as_ref().and_then(|it| it.refusal.clone()).map_or(Ok(()), Err)?;
        if tenant.is_suspended {
            let message = format!("database \"{}\" has been suspended", tenant.name);
            return Err(Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Its rows are safe. Ask the operator to resume it."));
        }
        // From here on the tenant pays, and not its address, which others may share. Not before: a
        // stranger must not be able to spend a tenant's share.
        self.visit.welcome();
        let permit = gateway.shares.permit(tenant.account, None, gateway.cluster.network().me());
        let too_fast = |error| Error::new(SqlState::TOO_MANY_CONNECTIONS, format!("{error}"));
        let note = |error: &Error| gateway.note_error(&tenant.name, error);
        permit.admit(RequestKind::Login).await.map_err(too_fast).inspect_err(note)?;
        if !gateway.tenants.is_cut_off_from(&tenant, tenant.home) {
            _ = gateway.env.timeout(LEADER_PATIENCE, &mut owners_login).await;
        }
        let oid = role.as_ref().map_or(Roles::OWNER, |it| it.role);
        let login = role.map(Some).or(owners_login.as_mut().take_output().flatten());
        drop(owners_login);
        let requested = Requested::new(user, parameters)?;
        let in_force = gateway.cluster.format();
        let settings =
            requested.settings(&tenant, login.as_ref().and_then(Option::as_ref), in_force)?;
        let may_have_some = in_force >= rookery_runtime::format::Format::TWELVE;
        let replicates = requested.replicates;
        let (password, address) = (rookery_control::password_id(&verifier), self.origin.address);
        let credentials = Credentials {
            database: tenant.name.clone(),
            tenant: tenant.account.tenant,
            login: Login { password, role: oid, address, replicates },
        };
        if replicates && oid != Roles::OWNER {
            Box::pin(admit_replicator(gateway, &tenant, credentials.login)).await?;
        }
        let unsettled = (login.is_none() && may_have_some).then(|| Box::new(requested));
        let share = SessionShare::open(&gateway.shares, tenant.account);
        let (secret, budget) = (gateway.env.random_u64() as i32, share.budget().clone());
        let seat = gateway.registry.seat(credentials, secret, budget, gateway.env.wall_clock());
        let seat = seat.inspect_err(note)?;
        client.charge_to(share.budget().clone());
        let pool = if replicates { None } else { self.join_pool(&tenant, &seat)? };
        let visitor = Box::new(visitor.clone());
        Ok(Admission { tenant, settings, unsettled, seat, share, pool, visitor })
    }

    fn join_pool(&self, tenant: &Tenant, seat: &Registration) -> Result<Option<Membership>> {
        let (gateway, host) = (self.gateway, self.server_name.as_deref());
        let pools = gateway.pools.as_ref().filter(|_| !self.origin.is_balanced);
        let pool = pools.and_then(|pools| {
            pools.join(tenant, self.origin.address, host, seat.pid, seat.signal.clone())
        });
        if pool.is_some() && gateway.tenants.is_cut_off_from(tenant, tenant.home) {
            let message = "this node is cut off from the database's replicas";
            return Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message)
                .with_hint("Connect again. Its name leads elsewhere within seconds."));
        }
        Ok(pool)
    }

    /// Before any password is asked for, as in PostgreSQL.
    fn check_address(&self, tenant: &Tenant) -> Result<()> {
        let address = self.origin.address;
        if tenant.admits(address) {
            return Ok(());
        }
        let message = format!("database \"{}\" takes no logins from {address}", tenant.name);
        Err(Error::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
            .with_hint("Its customer can allow that address with `rookery db addresses`."))
    }

    async fn pass_on_or_take(&self, database: &str) -> Result<Reception> {
        let reception = match self.gateway.pools.as_ref().zip(self.server_name.as_deref()) {
            Some((pools, host)) => pools.names.receive(database, host).await,
            None => Reception::Taken(None),
        };
        if let Reception::PassedOn = reception {
            let message = "the next host of the URL leads to a better node for this database";
            return Err(Error::new(SqlState::CANNOT_CONNECT_NOW, message)
                .with_hint("Use the URL with all its hosts, or the plain one."));
        }
        Ok(reception)
    }

    async fn explain(&self, refusal: Error) -> Error {
        let guesses = [SqlState::INVALID_PASSWORD, SqlState::INVALID_CATALOG_NAME];
        if guesses.contains(&refusal.state) && self.visit.rebuke().await {
            return refusal.with_detail(
                "Too many logins from your address have failed, so they are being slowed down.",
            );
        }
        refusal
    }
}

/// Runs `main` to its end, and `other` for as long as that takes.
async fn beside<T>(main: impl Future<Output = T>, other: impl Future) -> T {
    tokio::select! {
        biased;
        never = other.then(|_| std::future::pending()) => never,
        outcome = main => outcome,
    }
}

/// Reads the startup message, and tells a client that asked for more that it gets protocol 3.0.
fn negotiate(client: &mut Client, packet: BytesMut) -> Result<BTreeMap<String, String>> {
    let mut version = &packet[..];
    let (major, minor) = (version.get_u16(), version.get_u16());
    if major != 3 {
        return Err(Error::unsupported(format_args!("frontend protocol {major}.{minor}")));
    }
    let Startup { mut parameters, .. } = message::decode(packet)?;
    let extensions = parameters.extract_if(.., |name, _| name.starts_with("_pq_."));
    let extensions: Vec<_> = extensions.map(|(name, _)| name).collect();
    if minor > 0 || !extensions.is_empty() {
        client.output.send(NegotiateProtocolVersion::new(PROTOCOL_3_0, extensions));
    }
    Ok(parameters)
}

async fn find(gateway: &Gateway, database: &str, user: &str) -> Result<Tenant> {
    let unavailable = |error| {
        let message = format!("cannot look up database \"{database}\" just now: {error}");
        Error::new(SqlState::CANNOT_CONNECT_NOW, message)
    };
    if let Some(tenant) = gateway.tenants.lookup(database, user).await.map_err(unavailable)? {
        return Ok(tenant);
    }
    // If the database exists, it is someone else's: that is a failed login, not a missing name.
    gateway.tenants.get(database).ok_or_else(|| {
        Error::new(
            SqlState::INVALID_CATALOG_NAME,
            format!("database \"{database}\" does not exist"),
        )
    })
}

async fn find_role(gateway: &Gateway, tenant: &Tenant, user: &str) -> Result<Option<RoleLogin>> {
    if user == tenant.user || logins::is_owners_name(user) {
        return Ok(None);
    }
    find_login(gateway, tenant, user).await.ok_or_else(|| {
        Error::new(
            SqlState::CANNOT_CONNECT_NOW,
            "the database has no leader just now, and only that knows its roles",
        )
    })
}

/// As in PostgreSQL. If no leader says so now, one does at its first command.
async fn admit_replicator(gateway: &Gateway, tenant: &Tenant, login: Login) -> Result<()> {
    if ask_home(&gateway.cluster, tenant, vec![login]).await
        == Some(vec![Some(Revocation::Replication)])
    {
        let message = "must be the database's owner or a replication role to start walsender";
        return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    }
    Ok(())
}

/// A verifier that no password fits. Its salt is as steady as a real one, so a stranger cannot tell which roles exist.
fn decoy(tenant: &Tenant, user: &str) -> String {
    let salt = rookery_auth::sign(tenant.verifiers.concat().as_bytes(), user.as_bytes());
    rookery_auth::scram::verifier(&salt[..16], Default::default())
}

/// Returns the verifier of the password that the client knows.
async fn authenticate(
    gateway: &Gateway,
    client: &mut Client,
    known: &[String],
    user: &str,
    binding: Option<&[u8]>,
) -> Result<String> {
    let refuse = |refusal| match refusal {
        Refusal::Malformed => violation("malformed SCRAM message"),
        Refusal::Intercepted => {
            let message = "SCRAM channel binding check failed";
            Error::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
                .with_hint("Something between you and the server may be decrypting the connection.")
        }
        Refusal::WrongPassword => {
            let message = format!("password authentication failed for user \"{user}\"");
            Error::new(SqlState::INVALID_PASSWORD, message)
        }
    };
    let verifiers: Option<Vec<_>> = known.iter().map(|it| Verifier::parse(it)).collect();
    let verifiers = verifiers.ok_or_else(|| Error::internal("the stored password is damaged"))?;
    let mechanisms = scram::mechanisms(binding);
    client.output.send(Authentication::SASL(mechanisms.clone()));
    client.flush().await?;

    let first: SASLInitialResponse = message::decode(client.password().await?)?;
    if !mechanisms.contains(&first.auth_method) {
        return Err(violation("client selected an invalid SASL authentication mechanism"));
    }
    let mut entropy = [0; 18];
    gateway.env.fill_random(&mut entropy);
    let challenge = verifiers[0]
        .challenge(&first.data.unwrap_or_default(), binding, &entropy)
        .map_err(refuse)?;
    client.output.send(Authentication::SASLContinue(challenge.server_first.clone().into()));
    client.flush().await?;

    let proof = client.password().await?;
    let verdicts = verifiers.iter().map(|verifier| challenge.verify(verifier, &proof));
    let mut verdicts = verdicts.zip(known);
    let verdict = verdicts.find(|(verdict, _)| *verdict != Err(Refusal::WrongPassword));
    let (server_final, verifier) = verdict.ok_or_else(|| refuse(Refusal::WrongPassword))?;
    let server_final = server_final.map_err(refuse)?;

    client.output.send(Authentication::SASLFinal(server_final.into()));
    client.output.send(Authentication::Ok);
    Ok(verifier.clone())
}
