//! Tokens, and whose databases each reaches.
//!
//! The operator's first token and the one for metrics are derived from the cluster's secret, and change with it.
//! All others are random, and the directory keeps their hashes. Only the root can say that one of those still
//! stands, and only all cells together that it still is the root (HEIR-6).

use std::sync::Arc;
use std::time::Duration;

use rookery_auth::{TokenHash, TokenId, hex};
use serde::{Deserialize, Serialize};

use super::databases::check_name;
use crate::api::{IssueToken, IssuedToken, Propagated, Token};
use crate::directory::Request;
use crate::record::{TenantRecord, TokenRecord};
use crate::{Control, Error, Result};

pub const CHECK_PATIENCE: Duration = Duration::from_secs(5);
const LABEL_BYTES_MAX: usize = 100;
/// A customer may make a call this often at each node, and save up for a burst.
const CALL_INTERVAL: Duration = Duration::from_millis(10);
const BURST_CALLS_MAX: u32 = 200;

/// Whose databases a caller may see and change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    Operator,
    Customer(Arc<str>),
}

impl Scope {
    pub fn customer(&self) -> Option<&str> {
        match self {
            Scope::Operator => None,
            Scope::Customer(customer) => Some(customer),
        }
    }

    pub fn covers(&self, owner: Option<&str>) -> bool {
        *self == Scope::Operator || self.customer() == owner
    }

    pub(crate) fn reaches(&self, tenant: &TenantRecord) -> bool {
        self.covers(tenant.customer.as_deref())
    }

    /// Who owns what this caller makes, given whom it `named`.
    pub(crate) fn owner(&self, named: Option<String>) -> Result<Option<String>> {
        let owner = named.or(self.customer().map(str::to_owned));
        if self.covers(owner.as_deref()) { Ok(owner) } else { Err(Error::not_for_customers()) }
    }
}

/// Whoever made a call. It is among the extensions of the request and of its response.
#[derive(Clone, Debug)]
pub struct Bearer {
    pub token: TokenId,
    pub scope: Scope,
    pub read_only: bool,
    /// All but the tokens that are derived from the secret are.
    pub is_revocable: bool,
    pub is_for_metrics: bool,
}

impl Control {
    pub fn token_hash(&self, id: TokenId) -> Option<TokenHash> {
        self.find_token(id).map(|(hash, _)| hash)
    }

    pub fn recognize(&self, token: &str) -> Option<Bearer> {
        let offered = TokenHash::of(token);
        let (hash, bearer) = self.find_token(offered.id())?;
        (hash == offered).then_some(bearer)
    }

    fn find_token(&self, token: TokenId) -> Option<(TokenHash, Bearer)> {
        for secret in self.keyring.all().iter() {
            for (text, is_for_metrics) in
                [(secret.operator_token(), false), (secret.metrics_token(), true)]
            {
                let (hash, scope, read_only) =
                    (TokenHash::of(&text), Scope::Operator, is_for_metrics);
                if hash.id() == token {
                    return Some((
                        hash,
                        Bearer { token, scope, read_only, is_revocable: false, is_for_metrics },
                    ));
                }
            }
        }
        let record = self.mirror.read().tokens.get(&token)?.clone();
        let scope = record.customer.map_or(Scope::Operator, Scope::Customer);
        Some((
            record.hash,
            Bearer {
                token,
                scope,
                read_only: record.read_only,
                is_revocable: true,
                is_for_metrics: false,
            },
        ))
    }

    /// Counts a call. The control plane is everyone's, and has no shares as tenants' partitions do.
    pub(crate) fn is_too_eager(&self, scope: &Scope) -> bool {
        let Scope::Customer(customer) = scope else { return false };
        let (now, mut paid_until) = (self.cluster.env().now(), self.calls_paid_until.lock());
        paid_until.retain(|_, until| *until > now);
        let until = paid_until.entry(customer.clone()).or_insert(now);
        let is_too_eager = *until >= now + CALL_INTERVAL * BURST_CALLS_MAX;
        if !is_too_eager {
            *until = *until + CALL_INTERVAL;
        }
        is_too_eager
    }

    /// Keeps a revoked token from being used at a node that has not heard of that yet.
    pub async fn is_still_valid(&self, bearer: &Bearer, patience: Duration) -> Result<bool> {
        if !bearer.is_revocable {
            return Ok(self.token_hash(bearer.token).is_some());
        }
        let (env, began) = (self.cluster.env(), self.cluster.env().now());
        // An heir that the mirror hears of later has not been asked about the token.
        let succession = self.mirror.read().succession;
        let caught_up = env.timeout(patience, self.catch_up_with_root()).await;
        // A peer's mirror may have told of the revocation meanwhile.
        let is_known = self.token_hash(bearer.token).is_some();
        if is_known && !matches!(caught_up, Ok(Ok(()))) {
            return Err(Error::Unavailable(
                "the directory does not answer, so this node cannot tell whether the token has been \
                 revoked; try again, or run `rookery fleet status` with the token of `rookery init`"
                    .into(),
            ));
        }
        if is_known {
            let patience = patience.saturating_sub(env.now() - began);
            self.agent.rule_out_heirs(succession, patience).await?;
        }
        Ok(self.token_hash(bearer.token).is_some())
    }

    /// When it returns, the token works on every node that answers.
    pub async fn issue_token(
        &self,
        scope: &Scope,
        order: IssueToken,
    ) -> Result<Propagated<IssuedToken>> {
        let IssueToken { customer, operator, read_only, label } = order;
        let customer = scope.owner(customer)?;
        match (&customer, operator) {
            (Some(customer), false) => check_name("customer", customer)?,
            (None, true) => {}
            _ if *scope != Scope::Operator => return Err(Error::not_for_customers()),
            _ => {
                return Err(Error::Invalid(
                    "a token is either a customer's or an operator's; say which".into(),
                ));
            }
        }
        if label.len() > LABEL_BYTES_MAX || label.contains(char::is_control) {
            return Err(Error::Invalid(format!(
                "a label is one line of at most {LABEL_BYTES_MAX} bytes"
            )));
        }
        let (env, mut random) = (self.cluster.env(), [0; 32]);
        env.fill_random(&mut random);
        let token = format!("rk_{}", hex(&random));
        let (hash, customer) = (TokenHash::of(&token), customer.map(Arc::from));
        let record = TokenRecord { hash, customer, read_only, label, issued_at: env.wall_clock() };
        let about = summary(&record);
        let issued = self.change_fleet_wide::<()>(&Request::IssueToken(record)).await?;
        Ok(issued.with(IssuedToken { token, about }))
    }

    /// Oldest first.
    pub async fn list_tokens(&self, scope: &Scope) -> Result<Vec<Token>> {
        let mut records = self.tokens_in(scope).await?;
        records.sort_by_key(|record| record.issued_at);
        Ok(records.iter().map(summary).collect())
    }

    /// When it returns, the token opens nothing.
    pub async fn revoke_token(&self, scope: &Scope, id: &str) -> Result<Propagated<Token>> {
        let mut records = self.tokens_in(scope).await?.into_iter();
        let record =
            records.find(|record| id.parse() == Ok(record.hash.id())).ok_or_else(|| {
                Error::NotFound("no token has that id; `rookery token list` shows them".into())
            })?;
        let about = summary(&record);
        // It must not wait for another cell. A former root names those that follow its heir as not told.
        let revoked = self.change_unconfirmed::<()>(&Request::RevokeToken(record)).await?;
        if !revoked.cells_not_told.is_empty() {
            self.agent.local_state.flush().await?; // EXPEL-4
        }
        Ok(revoked.with(about))
    }

    async fn tokens_in(&self, scope: &Scope) -> Result<Vec<TokenRecord>> {
        self.catch_up_with_root().await?;
        let is_covered = |record: &&TokenRecord| scope.covers(record.customer.as_deref());
        Ok(self.mirror.read().tokens.values().filter(is_covered).cloned().collect())
    }
}

fn summary(record: &TokenRecord) -> Token {
    Token {
        id: record.hash.id().to_string(),
        customer: record.customer.as_deref().map(str::to_owned),
        read_only: record.read_only,
        label: record.label.clone(),
        issued_unix_seconds: record.issued_at.0 / 1_000_000,
    }
}
