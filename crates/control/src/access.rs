//! Whose token a call bears.

use rookery_guard::{TokenHash, TokenId};

use crate::Control;

/// Whoever made a call. It is among the extensions of the request and of its response.
#[derive(Clone, Debug)]
pub struct Bearer {
    pub token: TokenId,
}

impl Control {
    pub fn token_hash(&self, id: TokenId) -> Option<TokenHash> {
        let derived = self.keyring.all().into_iter().map(|it| TokenHash::of(&it.operator_token()));
        derived.into_iter().find(|hash| hash.id() == id)
    }

    pub(crate) fn recognize(&self, token: &str) -> Option<Bearer> {
        let hash = TokenHash::of(token);
        (self.token_hash(hash.id())? == hash).then(|| Bearer { token: hash.id() })
    }
}
